# An ended run's master replaced the live one

**Found by:** the review of release 5c03064.

**How it showed.** An encoder whose event had been ended kept sending its master. The next event's H.264 was offered as `hvc1`.

**Cause.** One master was kept for each source and origin, whichever run had sent it.

**Fix.** The source's place holds its latest run's master. An earlier run's is kept beside it under its own label, while that run is on air or sends.
The run on air gets its own, and only if it has none its source's. So a new run's master is no longer offered before that run is on air, either.
Keying all masters by run was simpler, but an origin of the earlier release would have found none when it led during an upgrade.

**Tests.** `Entries.AnEndedRunsMasterDoesNotReplaceTheLiveOne`.

**Cost.** A second master for 30 s after a restart. Unnamed runs share a label, so their masters are still told apart only by origin.
