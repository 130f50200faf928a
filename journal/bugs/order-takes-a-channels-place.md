# An order for a channel that nobody sends to took a channel's place

**Found by:** a tester of the operator's tools.

**How it showed.** With `max_channels = 2` and one channel, `tidewave end typo` failed, and the second real channel then got 403.

**Cause.** An order is noted under its channel, so that it takes effect at most once. The limit counted every channel whose notes were recent.

**Fix.** A channel counts only if it has an event, a run, a master or a file.

A tester of that fix found that such a note still spared its own channel the check, so two failed orders gave four channels. One test now decides both.

**Tests.** `ManyChannels.AnOrderForAChannelThatNobodySendsToTakesNoPlace` and `.AnOrderGivesItsChannelNoPlaceEither` failed without their fixes.

**Cost.** None measured.

A tester of that fix also found that [a channel could come back without a place](channel-returns-without-a-place.md).
