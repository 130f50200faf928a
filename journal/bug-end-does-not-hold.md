# An operator's end did not hold

**How it showed.** An unnamed encoder was back on air, in a new event, at its next own discontinuity if that playlist was 80 ms late. A backup that had been cut off for
ten minutes came back on air. `allow` published up to a minute of media that had got 409.

**Cause.** A run that counts from a discontinuity was taken for proof of a restart. An idle run was forgotten, so nothing was there to bar. A barred run's cells stayed.

**Fix.** Only other bytes under a name, numbers that went back, or numbers that no one process could have reached lift the bar. Each source's newest run is kept for a day, while the channel
is known and has room. `allow` passes the cells of barred runs first.

**Test.** `Takeovers.AnEndHolds*` and `Takeovers.WhatWasRefusedAfterAnEndStaysUnpublished`.

**Cost.** None that showed. A channel that hears nothing for an hour after its end is still forgotten, bars included.
