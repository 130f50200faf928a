# P frames were listed as key frames

**Found** by an independent tester (a model) of specifications and players. In MPEG-TS with parameter sets before each frame, two of four ranges were P frames.

**Cause.** Parameter sets were taken for proof of a key frame.

**Fix.** The picture must also be an IDR or I slice in H.264, or a random access picture in HEVC. A segment that begins with intra refresh is now a gap in the I-frame playlist.

**Test.** `KeyFrame.IsNoPredictedFrameThatHasParameterSets`.
