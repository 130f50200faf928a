# Stereo and 5.1 shared an adaptation set

**Found** by an independent tester (a model) of specifications and players. Two renditions with one `NAME` became two bit rates of one set.

**Cause.** A set's traits left out the channels.

**Fix.** They count, and surround sound has an id of its own.

**Test.** `Mpd.StereoAndSurroundSoundOfOneNameAreTwoSets`.
