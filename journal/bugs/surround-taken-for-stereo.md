# 5.1 sound was taken for stereo

**Found by** an independent tester (a model), with ffmpeg's layout `5.1(side)`. The MPD stated 2 channels, and two of six channels of its "silence" decoded at half of full scale.

**Cause.** That layout is in a program config element. The count was then taken from the sample entry, where ffmpeg writes 2.

**Fix.** [Silence](../silence.md) already followed the program's elements. They are now read with the rest of the configuration, and give the number of channels too. So such sound has an adaptation set of its own, and never gets stereo's silent frame.

**Test.** `Silence.IsNotThatOfStereoIfAProgramHasMoreChannels`. **Cost.** None.
