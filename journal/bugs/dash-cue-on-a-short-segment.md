# DASH lost an ad cue that stood on a short segment

**Found** by an independent tester (a model) of the clients. A packager cut at a splice 200 ms or less before its usual cut. The MPD then lacked the cue and that segment's pictures, and began a new period.

**Cause.** So short a segment cannot lead an interval, as its ends lie within the tolerance for unequal cuts. Cues were read only from leads, so those in time without audio were lost too.

**Fix.** A short segment belongs to the next segment's interval. Cues are read from every slot since the last listed interval, and one whose time is left out stands where the next period begins, with its whole duration.
The first form still lost the cue of a single frame, which the tolerance for dates took for one that is announced ahead.

**Cost.** Old and new edges list such a time differently during an upgrade.

**What is left.** A short segment just before a discontinuity is still left out, but not its cue. As the last of an event or a clip it is left out with its cue.

**Tests.** `Mpd.ASegmentOfAFewFramesIsListedWithItsCue` and `Mpd.ACueWhoseTimeIsLeftOutStandsWhereTheNextPeriodBegins`.
