# dash.js waited 28 s if it joined at an event's start

**Found** by an independent tester (a model) of clients. It was then 31 s behind.

**Cause.** The MPD stated the full `timeShiftBufferDepth`, so it aimed before the first period.

**Fix.** The depth is at most the presentation's age.

**Test.** `Mpd.StatesNoBufferBeforeItsBeginning`.
