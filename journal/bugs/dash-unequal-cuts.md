# DASH left out time where variants were cut unequally

**Found** by an independent tester (a model) of players. With cuts at 4, 6 and 9 s beside 4, 6.9 and 8.9 s, the MPD lacked 6.0 to 6.9.

**Cause.** A segment could lead an interval only if half of it was new. So the one from 6.9 s came next, and a new period closed the hole.

**Fix.** Any segment leads that adds over 100 ms. The other tracks are measured against the part that it adds.

**Test.** `Mpd.LeavesOutNoTimeBetweenUnequalCuts`, on random cuts and delays of five tracks.
