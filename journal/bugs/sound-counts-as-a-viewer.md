# With several loops, separate sound counted as a second viewer

**Found by:** an independent tester (a model), who followed the manual's production setup.

**How it showed.** Two edges with 8 loops and 94 places admitted 165 to 168 viewers, and 36 to 79 stalled when one edge was killed. `media_ms` was 1.9 times what was played. With one loop all was right.

**Cause.** Each loop kept its own account of each session. A player fetches sound over a second connection, which usually lands on another loop. That loop had seen no video, and took the session for a listener.
A viewer's cost is bytes over seconds of media, so it nearly halved. Rehearsals missed it, because their edges have one loop and their sound is muxed.

**Fix.** An edge has one table of accounts, which all its loops use. It is split into 256 parts, each with its own lock.
Having the loops tell each other only who has video would have cured the count. But a session would still have had one share for each loop that it could reach.

**Test.** `SeparateSound.OnAnotherLoopIsNoSecondViewer`, which counted 32 s for 16 before.

**Cost.** Each request takes one lock. A client that downloads over many connections now has one share at an edge, where it had up to one for each loop.

After this fix, 2 to 5 viewers still stalled after the kill. That had [another cause](nearly-full-link.md).
