# A fresh range had no audio if that lagged

**Found** by an independent tester (a model) of playback, and by one that recorded requests. The master had no audio group, and `save` wrote that and exited with 0.

**Cause.** A rendition that had not come yet was taken for one that never would.

**Fix.** It is offered unless it has gone past the range with nothing in it. The range is not over until it has come, and `save` waits.

**Test.** `Clips.AreOverOnlyWhenSoundThatLagsHasCome`.
