# A thawed edge that was cut off served replays beyond its lease

**Fixed in part. Found by** a review of [the fix for long steps of the clock](long-clock-step-ends-the-lease.md), which caused it.

**How it showed.** An edge's monotonic clock stood still for longer than the lease, and the edge then reached no parent. It went on starting sessions and serving finished playlists. 0.3.0 held those.

**Cause.** To the edge, a freeze looks like a wall clock that is set forward. 0.3.0 took every such step for a freeze, and that fix took none for one.

**Fix.** A parent can tell them apart, as even a stale one says how old its timeline is. For masters and playlists, what the wall clock gains comes off the lease, until a parent answers a probe that left after the step.
Setting the clock back gives nothing back.

**Not chosen.** Dating that answer as the read barrier does adds a fifth to its age, so a step late in the lease would have ended it.

**Tests.** `Lease.AFreezeCountsTowardsItOnAnEdgeThatIsCutOff` and the two after it failed before. `Lease.NoStepOfTheCalendarShortensOrLengthensIt` is unchanged.

**Cost.** Two readings of the clock for each refresh, and for each playlist under the lease. That was not timed. After a long step, such playlists wait up to 2.5 s.

## What is left, and why it must be

An edge that hears no parent has the same state after a freeze as after a step, so any rule is wrong for one of them. A stale parent whose own wall clock has jumped gives no age either.
Both remaining cases are as in 0.3.0, and have expected failures in `src/edge/serve/lease_test.cc`:

- Playlists are held, though the clock was only set forward: `clock-step-in-a-cut`.
- Cached segments go by the monotonic clock, so that no step stops a viewer who is playing. After a freeze they outlast the lease: `revocation-is-outlived`.
