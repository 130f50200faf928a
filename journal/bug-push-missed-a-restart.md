# Push missed a restart with numbers from the clock

**Found by** an independent tester (a model) of the clients.

**How it showed.** A script under push restarted ffmpeg, which numbered its segments by the clock. `status` warned that "a segment never came in any rendition", and the new segments waited 2.5 s for it.

**Cause.** Push saw a restart only in numbers that went back.

**Fix.** Numbers that leap also begin a run, if an end marker came before, or the new list is too short to have slid there.

**Left.** A process that is killed with one segment in its list sends what a list of one does that has lost a playlist. It still gets that warning, and its discontinuity.

**Test.** `Receiving.ARestartWithinOneCommandIsANewRunAlsoWithNumbersFromTheClock`.

**Cost.** One comparison for each playlist. It was not measured.
