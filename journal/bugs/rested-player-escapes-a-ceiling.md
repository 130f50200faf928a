# A start-over viewer who had loaded far ahead was never slowed

**Found by** `replay.test.mjs`, in which hls.js was "stuck" now and then on busy cores. In a loop on shared cores it failed in 7 of 53 runs, for two reasons.

**Six times hls.js did not change down.** It had loaded 30 s ahead before the test shortened its buffer, and then fetched nothing for 20 s. The edge credited no player with over three segments, so by its count the buffer was empty.
From then on the player fetched in real time, so the count stayed at nothing. A segment is slowed only if the player has two in hand, so none was.

**Fix.** The edge counts all that it has sent in a row. It still slows no segment below real time.

**Test.** `Throttled.APlayerThatLoadedFarAheadAndRestedIsSlowedToo`. A shortened copy of the real test failed in 4 of 52 runs before, and in none of 39 since.

**What is left.** The count is too low for a viewer who has paused, or has come from another edge. Guessing higher could stall one whose buffer is really short.

**Once it did not show a key frame.** That is hls.js's fault: its I-frame player forgets a `loadMediaAt` if the playlist arrives before `MEDIA_ATTACHED`. With the call made at various moments on a slowed processor,
each failure had that order of events. My first guess, that any call before attaching is lost, was wrong. The test now waits for the event, as the manual advises.
