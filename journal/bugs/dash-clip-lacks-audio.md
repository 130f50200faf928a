# DASH clips lacked audio, were short, or got 404

**Found** by an independent tester (a model) of playback. With 6 s audio segments, 10 of 24 clips had none.

**Cause.** Only the pages with one variant's numbers were loaded.

**Fix.** Each track's own numbers are. [The design](../ranges.md).

**Test.** `Clips.HaveTheirSoundInDashWhateverPageItIsIn`.
