**Fix.** The edge names the ceiling on each segment that it slows, and the library does not race such a segment. It still leaves a site that goes silent in the middle of one.

**Not chosen.** The library could have gone by the playlist's ceiling, which needs no new header. But then it would race nothing at a lowered site, which is where segments are late.

**Test.** `untidy.test.mjs` in virtual time, and hls.js with the library in `replay.test.mjs`.
