# A step of an edge's clock that was longer than the lease stopped its replays

**Found by** an independent tester (a model) of the core, as a hole in [an earlier fix](clock-step-ends-the-lease.md).

**How it showed.** With two origins down, an edge's wall clock went an hour ahead. An ended event's playlist got no answer, 5 s into a lease of 30 minutes.

**Cause.** A step looks the same as a machine that was frozen with its monotonic clock, so playlists took the step off the lease.

**Fix.** The lease goes by the monotonic clock alone, as it always did for segments. No rule can tell the two cases apart, and the guarantees say which one counts: wall clocks may say anything, and monotonic clocks run.

**Cost.** If an edge's monotonic clock stands still, and the edge then gets no fresh timeline, it serves finished playlists for the rest of its lease. One that reaches a parent still refreshes before it answers.

**Tests.** `Lease.NoStepOfTheCalendarShortensOrLengthensIt` failed before. It replaces a test that demanded this bug. `Lease.AThawedEdgeAsksItsParentsBeforeItServes` passes with and without the fix.

That cost was a regression, and [is mended](thawed-edge-outlives-its-lease.md).
