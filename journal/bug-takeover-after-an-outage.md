# A takeover after an outage of all origins skips the backup's backlog (open)

**Found by** an independent tester (a model) of the fixes to ingest.

**How it shows.** All origins stop for 20 s, and the main's encoder hangs 5 s into that. Both pushes deliver their spools, yet the stream goes from 16 s to 32 s.

**Cause.** The stream clock stands still in an outage, so all that was made in it counts as made at its end. None of the backup's backlog is then newer than the main's last segment.

**Fix.** None was built. Sources would have to be compared on the upload clock, which the walker does not have. [An outage of the uplink](bug-slow-uplink-taken-for-a-backlog.md) loses nothing.

**Test.** `SlowUplinks.LoseNothingAtATakeoverAfterAnOutageOfTheOrigins`, as an expected failure.
