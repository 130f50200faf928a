# dash.js went back and paused, where it should have ended

**Found by** CI, in `dash.test.mjs`. Its log kept no cause, so that this was its failure is inferred: it was the commonest when the case was looped. [A seek](dash-js-hangs-at-a-seek.md) failed it too.

**How it showed.** dash.js stood paused 0.5 s before the end, or sought the end five times a second. The video never fired `ended`.

**Cause.** The last period ended with the shortest track, for Shaka Player's sake, but the browser plays on to the end of the longest, some 20 to 100 ms later.
dash.js looks every 200 ms whether it is past its period. If it looks in between, it seeks to the period's end, takes that for a seek beyond the content, and pauses.

**Fix.** The last period states a duration that outlasts its longest track, and dash.js goes by that. Shaka Player goes by `mediaPresentationDuration`, which is as before.
Of several periods the first now states none, which keeps dash.js from [adding them up](../dash.md#the-end).

One later end for both would stop Shaka Player, which keeps the length that a segment had when it was fetched. Accepting dash.js's own `playbackEnded` in the test would have hidden the jump back.

**Test.** `Mpd.TheLastPeriodOutlastsItsLongestTrackAndNotAllStateADuration`, and `dash.test.mjs`. With the encoder stopped at random times, on busy cores, it showed in 5 of 8 broadcasts before and in none of 48 after.

**Cost.** The two ends differ, though DASH-IF's timing model wants them equal. They must be under a second apart for dash.js, so the race remains where tracks end further apart.

**Clips** had been left out, and `replay.test.mjs` failed once on busy cores. Looped, dash.js paused at the very end in 2 of 60 plays. Made to look every millisecond, it did in 10 of 15,
and in none of 15 with a period that was 10 ms longer. A clip's last period now outlasts its tracks too, so dash.js can play up to 0.9 s of sound beyond the clip's last picture.
