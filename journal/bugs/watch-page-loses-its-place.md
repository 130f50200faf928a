# The watch page lost a viewer's place when its edge restarted

**Found** by an independent tester (a model) of the clients. A start-over began again, and a viewer who had rewound was put at the live end.

**Cause.** After a failure the page makes a new player, which knew nothing of the last.

**Fix.** With `?start` or `?rewind`, the page remembers the segment's number and the time within it, as a rewind playlist's beginning moves.
A browser's own player tells no numbers, so there it remembers the time, and only with `?start`. That part has no test.

**Test.** `edge-watch-outages.test.mjs`.
