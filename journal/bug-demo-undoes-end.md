# The demo undid an operator's end

**Found by:** the review of release 5c03064.

**How it showed.** After `tidewave end demo`, the death of ffmpeg or its origin put the channel on air again.

**Cause.** The demo started a new run whenever ffmpeg ended.

**Fix.** Origins report an event that an operator ended, and the demo starts nothing until `allow`.

**Test.** `demo.test.mjs`: "starts no encoder against an operator's end".

**Cost.** None.
