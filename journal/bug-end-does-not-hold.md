# An operator's end did not hold

**Found by:** the review of release 5c03064.

**How it showed.** An unnamed encoder was back on air, in a new event, at its next own discontinuity if that playlist was 80 ms late. A backup that had been cut off for
ten minutes came back on air. `allow` published up to a minute of media that had got 409.

**Cause.** A run that counts from a discontinuity was taken for proof of a restart. An idle run was forgotten, so nothing was there to bar. A barred run's cells stayed.

**Fix.** Only other bytes under a name, numbers that went back, or numbers that no one process could have reached lift the bar. Each source's newest run is kept for a day, while the channel
is known and has room. `allow` passes the cells of barred runs first.

A second reader then cut an encoder off for 70 minutes, and it came back on air, as its channel had been forgotten. A channel that an operator has ended is now remembered for a day, and
takes none of the `max_channels` after the first hour.

**Test.** `Takeovers.AnEndHolds*`, `Keeping.AnOperatorsEndIsRememberedForADayAndTakesNoPlace` and `Takeovers.WhatWasRefusedAfterAnEndStaysUnpublished`.

**Cost.** Such a channel keeps its init segments and slates for that day. After a day of silence it is forgotten, bars included.
