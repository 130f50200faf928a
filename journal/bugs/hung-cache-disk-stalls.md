# A hung cache disk stalled viewers of the past

**Found** by an independent tester (a model) of the core, on an edge with little spare memory.

**Cause.** Reads take turns for that memory, and each waited for its own timeout of 0.5 s. So the queue moved more slowly than viewers asked.

**Fix.** After a timeout the disk is not read for 2 s, and all who wait go to the parents at once. A fetch that fails there tries the disk again.

**Tests.** `FillerDiskTest.ReadsThatWaitTheirTurnShareOneTimeoutOfAHungDisk` and `ADiskThatWasSlowOnceStillServesWhatNoParentCan`.

**Cost.** One slow read causes 2 s of misses.
