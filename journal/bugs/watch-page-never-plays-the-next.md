# After a start-over, the watch page promised the next event and did not play it

**Found** by an independent tester (a model) of the clients.

**Cause.** It asked for the next event with the old `start`, which selects the old event.

**Fix.** It asks without a range, and plays the next event live. With an `end` it says that the clip has ended, and asks no more.

**Test.** `edge-watch-events.test.mjs`.
