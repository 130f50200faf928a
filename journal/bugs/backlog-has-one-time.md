# Backlog has one time

**Found by** an independent tester (a model) of the clients, on the real programs.

**How it shows.** Without dates, an outage's backlog all gets the time at which it came. A clip of that time is then short, long or 404, and `tidewave save` can still exit with 0.

**Cause.** Undated times are those of publication, though push sends each upload's age.

**Fix.** [The sequencer decides the time](../air-time.md), and counts media on by its lengths.

**Test.** `AirTimes.ABacklogKeepsItsTimesInEveryTrack` and `AirTimes.ARunThatBeginsInABacklogGoesByItsSendersAge`.
