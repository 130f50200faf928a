# `take-down` names too early a time if `lease` was just lowered (open)

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** An edge was cut off, and the channel's `lease` then lowered to 10 s. The edge still served 15 s after the time that `take-down` named.

**Cause.** The command counts with the lease in force, and the edge with the last one that it heard of. The command also asks joined edges that have left only for as long as the new lease.

**Fix.** None was tried. Nothing records earlier leases, and a cut-off edge may not answer the command either. The log would have to keep them, as it does [the lengths of sessions](revoked-sessions-revive.md). That record cannot serve, as it includes the `session_lifetime`.

**Test.** The known issue `lease-lowered-in-a-cut` in `src/ops/orders_test.cc`.
