# A wrong clock cut ranges short

**Found** by an independent tester (a model) of playback, and by one that recorded requests. Eight seconds of a backup's or a leader's clock that was ahead ended clips and start-overs there for good.

**Cause.** The first slot that was dated beyond `end` closed a range.

**Fix.** A jump that the other clocks do not bear out is bridged. [The design](ranges.md).

**Test.** `Clips.AreWholeThoughABackupHadAWrongClock` and the four that follow it.
