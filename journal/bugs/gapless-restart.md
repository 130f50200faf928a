# A restart at a fixed URL went unseen if its dates went on

**Found by** running the numbered tests as appliances too. A discontinuity was missing, and a closed run stayed closed.

**Cause.** A playlist with new names was given to a run by its dates alone.

**Fix.** It begins a run if its numbers skip while its dates do not, or if its list has shrunk. A rendition that begins just where the run leaves off waits until the others go on or fall silent.
The refusal of a closed run now tells an appliance too of new names and of push.

**Left.** A restart after exactly one segment, with the next number and the next date, sends what an encoder with one entry in its playlists does.

**With the manual's recipes.** A tester (a model) of the clients saw it in 2 of 6 tries, on a build that is not known. With this fix, both recipes were restarted after one to three segments, with dates within 30 ms of the last run's end,
half of them with timestamps that went on too. All 24 got their discontinuity. Neither recipe can reach what is left: one's numbers leap at each start, and the other's begin at 1.

**Test.** The appliance forms of `Copies.ARestartWithNewNames*`, `Copies.AJumpWaits*`, `Restarts.ARenditionThatMissedAWholeRun*`, `RefusedUploads.AnInitSegmentThatWasReplaced*` and `KeyChanges.AReplacementClosesTheRun`.

**Cost.** Such a joiner's first segment waits for the others' next.
