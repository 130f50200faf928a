# With unequal cuts, DASH left out time that every variant had

**Found** by an independent tester (a model) of clients. Both players skipped 0.9 s.

**Cause.** A segment led an interval only if its middle was new. If its successor came before another variant's segment, its tail was lost.

**Fix.** A tail of over 100 ms leads an interval too.

**Test.** `Mpd.LeavesOutNoTimeBetweenUnequalCuts`.
