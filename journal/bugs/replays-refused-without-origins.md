# Without origins, uncached segments got all new replays refused

**Found** by an independent tester (a model) that recorded clients' requests. A clip that the edge had whole got 503.

**Cause.** Fetches that could not succeed counted as overload.

**Fix.** Late fetches turn nobody away who is served under the lease.

**Test.** `Lease.OldSegmentsThatCannotComeTurnNoNewcomerAway`.
