# A listed entry changed when a page expired

**Found** by an independent tester (a model) of playback. In Chromium's start-over, a repeated segment turned into a gap.

**Cause.** The segment that it repeated had expired.

**Fix.** Such a gap leaves the range's playlist with that segment.

**Test.** `Clips.DropAGapWithTheSegmentThatWasRepeatedForIt`.
