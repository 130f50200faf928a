# The short piece before a discontinuity was refused

**Found by:** the review of release 5c03064.

**How it showed.** Video came 1.3 s after audio, and an ad cut both short. The last 0.8 s of video got 409, with no gap in its place.

**Cause.** Once another family had begun the next period, a family moved on at once if it owed less than half a segment.

**Fix.** While the run goes on, a family leaves a period only when it has a segment for the next or is overdue. Its rows count as signs of life meanwhile. See
[lining renditions up](../lining-up.md).

**Test.** `Alignment.TheShortPieceBeforeADiscontinuityIsAwaited`, and the setting `delays` of `Named/Varied`. It failed without the fix.

**Cost.** None: the family has nothing else to publish.
