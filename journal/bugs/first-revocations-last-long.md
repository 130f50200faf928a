# A new channel's revocations lasted a day (partly open)

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A channel with a `session_lifetime` of 5 s and a `lease` of 10 s went on air after another. A revoked account should have been back in 75 s, and was still refused after 421 s.

**Cause.** The leader [noted how long a channel's sessions can last](revoked-sessions-revive.md) only once it was on air. Until then the default stood for it, so the note looked like a lowered lifetime.

**Fix.** The leader also notes that for channels that only have settings so far.

**What is left.** Settings that are first given while other channels exist still count as a lowering, from that moment. The timeline forgets a channel whose events are gone, so it cannot tell that this one never had sessions.
No fix was tried: a wrong guess would end a revocation before its session. A revocation with `seconds` is not affected.

**Tests.** `ChannelNotYetOnAir.HasItsOwnSpanAndNotTheDefault`, and the known issue `first-revocations-last-long`, in `src/origin/publish/span_keeper_test.cc`.

**Cost.** One small record in the timeline for each channel whose `session_lifetime` or `lease` is not the default.
