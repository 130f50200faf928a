# A lagging copy's first content was listed after a newer one

**Found by:** a sweep of `Rotations` on fresh seeds, as the baseline for [another fix](init-segment-goes-back.md).

**How it showed.** A named run in lossy copies replaces its init segment under one name. One segment got the first content again, just after a copy that lags by seconds was first heard.
That was 14 of 6,000 broadcasts, where [an earlier sweep](replaced-key.md) had found none in 20,000.

**Causes.**

- The leading copy had lost its first segment, so the lagging copy's first playlist might have been a restart's, and was held for 0.5 s. Meanwhile the leader sent its next.
  A playlist is a sign of copies if another route's newest is as far on and was sent no later, which no longer held. So the run passed for one roaming packager, whose last upload counts.
- In at least one of the 14, a segment's own playlist was lost, and the content changed just after the segment. The lagging copy's first upload had come just before it, with the same bytes, so no change showed.

**Fix.** For that sign, the other route's newest may have been sent up to 0.5 s later. And where a playlist was lost, the last upload before the segment is also asked whether it may begin a copy.

| Tried | Why not |
|---|---|
| Work out when the other route had got as far, from its numbers at twice the pace | Numbers from a clock jump at a restart. Under one run number, 7 of 2,000 rough broadcasts then had their last process refused for good |

**Figures.** None of the 6,000 is wrong now, and one more segment of 94,000 is refused. 3,000 rough broadcasts that restart under one run number have the same findings as before.

**Test.** The last three cases of `RareRotations.ListEachSegmentWithItsOwnContentOrNotAtAll`, which failed without the fix.

## What is left

`replaced-key-in-doubt` stays, in 6 of 18,000 lossy broadcasts of unnamed copies. Those six differ from each other, and no fix was tried.
The sweep also found one in 3,000 of a named packager that roams and had lost its first three playlists. Its first two contents came to different origins, as those of two copies could.
