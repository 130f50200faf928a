# A date range in a dying run's last playlist was lost

**Found by:** the review of release 5c03064.

**How it showed.** A range that came with no new segment, or before one that never came, was never listed if the run then died.

**Cause.** It waited for its own run's next segment.

**Fix.** Before a track's first slot of another run, the old run hands on the ranges that it still holds, up to 64.

**Tests.** `Entries.ADateRangeInADyingRunsLastPlaylist...` and `Entries.SoIsOneBeforeASegmentThatNeverCame`.

**Cost.** None.
