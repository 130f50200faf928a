# One ad break became an event for each of its segments

**Found** by an independent tester (a model) of specifications and players. Both DASH players announced four breaks for one.

**Cause.** `CUE-OUT=CONT` and `ELAPSED` were ignored.

**Fix.** Such a tag gives no event.

**Test.** `Mpd.ACueThatEachSegmentRepeatsIsOneEvent`.
