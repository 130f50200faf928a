# DASH players froze after an outage

**Found** by an independent tester (a model) of playback. They were still frozen 30 s after the encoder had come back.

**Cause.** A player's clock starts at the newest segment's end, and runs on. The next period jumped ahead of those who had joined in the outage. With no new period, the window fell behind those who had been playing.

**Fix.** Periods always touch, and `timeShiftBufferDepth` grows by the time lost, so what is listed is available by either clock.

**Test.** `Mpd.ARestartBeginsAPeriodAndAnOutageLeavesNoGapButDeepensTheBuffer`, which replaces one that expected the jump.

**Cost.** After an outage the stated depth exceeds what is listed.
