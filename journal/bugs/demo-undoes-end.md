# The demo undid an operator's end

**Found by:** the review of release 5c03064.

**How it showed.** After `tidewave end demo`, the death of ffmpeg or its origin put the channel on air again.

**Cause.** The demo started a new run whenever ffmpeg ended.

**Fix.** Origins report an event that an operator ended, and the demo starts nothing until `allow`.

**It came back once the event had expired,** as the report was a part of the event's figures. It now comes from the note of the order, and lasts as long as the origins refuse the old run.

**Test.** `Origins.AnOperatorsEndIsStillReportedOnceTheEventHasExpired`, and `demo.test.mjs`: "starts no encoder against an operator's end".

**Cost.** None.
