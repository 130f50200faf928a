# I-frame ranges held only sound while the picture was black

**Found** by an independent tester (a model) of specifications and players. In muxed fMP4 with audio first, three of four ranges had no picture.

**Cause.** The largest first sample was taken for the video's, as a segment does not name its tracks' kinds.

**Fix.** Video is the track whose second sample is no sync sample. With none, it is one whose first sample is too large for audio. Otherwise the range takes in every track's first sample, which costs bytes but holds the picture.

**Test.** `KeyFrame.IsTheVideosThoughSoundComesFirstAndIsLarger`.
