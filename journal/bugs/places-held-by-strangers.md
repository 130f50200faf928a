# Strangers at many addresses can hold newcomers' places (open)

**Found by** a review of what the manual and the journal admit.

**How it shows.** Many addresses that each start a session and leave can hold all of an edge's free places.

**Cause.** On a free channel, a stranger's first requests are just those of a viewer.

**Fix.** [A limit for each client](restart-loop-takes-places.md) stops one address, but not many. Remembering the addresses that left was considered, and not built. It cannot help the first time that they come, and it would refuse real viewers who return.

**Test.** The known issue `places-held-by-strangers` in `src/edge/auth/client_table_test.cc`.
