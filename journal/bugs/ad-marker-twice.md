# An ad marker was listed twice

**Found by:** the review of release 5c03064.

**How it showed.** A variant was held up over the start of an ad. It got CUE-OUT with its stand-in, and again two segments later.

**Cause.** The late playlist's markers were carried on to the next segment, though the stand-in had brought them.

**Fix.** Carried markers that a stand-in since the last own segment has listed are dropped.

**Test.** `Alignment.AnAdMarkerThatAStandInBroughtIsNotListedAgain`. It failed without the fix.

**Cost.** None known.
