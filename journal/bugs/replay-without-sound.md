# A slate took the sound from a whole replay

**Found by** an independent tester (a model) of the clients. [The rule for a range's renditions](../ranges.md) had brought it in.

**How it showed.** A few seconds with no audio group, as a slate or a first trial, left the start-over and the replay silent: 0 of 22 segments had sound.

**Cause.** Players are offered the variants that have all of a range. A variant with no group named no sound that could be missing, so it had "all", and the one with the group did not.

**Fix.** A variant with no group has its sound in its own track, and lacks it while that track is played with a group. Where no variant has all, each is offered with the sound that it had for longest.
Offering both forms would leave it to the player, which takes the first. Always preferring the group would silence two hours of muxed sound for a few seconds of a backup.

**What is left.** One variant cannot have both kinds of sound, so the shorter part is silent. `save` and `all_variants=1` have both.

**Test.** `Clips.OfferAVariantWithTheSoundThatItHadForMostOfThem`. **Cost:** one more stored time for each change of renditions.
