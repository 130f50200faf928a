# Renumbering changed the IV of AES-256 segments

**Found by:** a tester of packagers and players.

**How it showed.** With `METHOD=AES-256` or `AES-256-CTR` and no `IV`, a packager that began at number 100 was listed from 0, so players decrypted with the wrong IV.

**Cause.** The IV was written out for `AES-128` and `SAMPLE-AES` only. hls.js takes it from the number for these two methods too (`isFullSegmentEncryption`).

**Fix.** It is written out for them. That holds for every `format`, as it touches only new entries. `AES-256-GCM` has its IV in the segment.

**Test.** `GatewayTest.WritesOutTheIvForEveryMethodThatTakesItFromTheNumber`. It failed without the fix.

**Cost.** One key line for each segment.
