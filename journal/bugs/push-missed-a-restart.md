# Push misses a restart with numbers from the clock

**Found by** an independent tester (a model) of the clients. It is open, as `push-misses-a-restart`.

**How it shows.** A script under push restarts ffmpeg, which numbers its segments by the clock. `status` warns that "a segment never came in any rendition", and the new segments wait 2.5 s for it.

**Cause.** Push sees a restart only in numbers that go back.

**The attempt.** Numbers that leap also began a run, if an end marker came before, or the new list was too short to have slid there.

**Why it was undone.** A tester of the fix (a model) restarted one of two encoders under one push. The other had already sent that number in the old run, so every viewer got it twice. That is worse than a false warning.
A cure must begin no run at a number that a living sibling has reached.

**Test.** `Receiving.ARestartWithinOneCommandIsANewRunAlsoWithNumbersFromTheClock` expects the failure.
