# The last stand-in of a run that has stopped is late

**Found by** a second reader (a model), in seeds of the generator that no test pinned.

**Cause.** An encoder that stops between two variants looks like [an outage](outage-between-renditions.md), for which the stand-in waits up to 30 s.

**Fix.** A closed run is not waited for. The first try changed nothing in `numbered/intruder` 8, as closing a run did not wake the walker.

**Left.** An encoder that just stops. A shorter wait would lose more segments in outages, which is worse: these viewers lack only the last segment of a stream that has stalled.

**Test.** `BroadcastsThatWentWrong.ListNothingOfASecondEncoder*`, and `BroadcastsThatGoWrong.OnlyGetTheirLastStandInLate` as an expected failure.
