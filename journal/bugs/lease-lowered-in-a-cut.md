# `take-down` named too early a time if `lease` was just lowered

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** An edge was cut off, and the channel's `lease` then lowered to 10 s. The edge still served 15 s after the time that `take-down` named.

**Cause.** The command counts with the lease in force, and the edge with the last one that it heard of. The command also asks joined edges that have left only for as long as the new lease.

**Fix.** The leader writes each channel's `lease` into the log whenever it changes, by file or by API. When it falls, the timeline keeps the old one until that has run out, and a minute more, as edges reload after the origins.
The commands ask every origin for the longest lease that may still be running. They count with that, both for the time that they name and for the joined edges that have left. If no origin says, they count with 25 hours, which is longer than any lease.

**Not chosen.**

- [The record of sessions' lengths](revoked-sessions-revive.md) includes the `session_lifetime`, so it would name a time that is a day late.
- Naming the end of the old lease, counted from when it was lowered, would be more exact by up to one lease. But the list of edges that have left needs the old length anyway, and the time named is an upper bound.
- Asking the edge: it may be cut off from the operator too.

**Tests.** `LoweredLease.*`, `Confirming.TheTimeNamedAllowsForALeaseThatWasLoweredDuringTheCut`, and `lease.test.mjs` on real processes, which fails on 0.4.0.

**Cost.** One small entry when the first channel begins, and one for each change.
