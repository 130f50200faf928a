# A long segment was taken for a jump of the clock

**Found by** an independent tester (a model) of the clients, with the manual's first recipe and no fault.

**How it showed.** Without dates, key frames that went from 2 to 10 s apart moved every later clip by 8 s. 10 of 17 clips lacked their time.

**Cause.** [The guard against wrong clocks](../ranges.md) compared a segment's start by the wall clock with its end by the stream clock. The difference held only while segments kept their length, as they did in all its tests.

**Fix.** It compares the two clocks at the end, when both were read.

**Test.** `Clips.WithoutDatesTakeALongSegmentForNoJumpOfTheClock`.
