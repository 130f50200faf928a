# A stopped rendition kept undated ranges from ending

**Found** by an independent tester (a model) of playback. Its playlist grew on with gaps, and `save` failed.

**Cause.** An undated gap had no time, so it closed no range.

**Fix.** Tracks are cut by media time, which gaps have too. [The design](../ranges.md).

**Test.** `Clips.WithoutDatesEndInARenditionThatHasStopped`.
