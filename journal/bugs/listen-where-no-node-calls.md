# `check` and `restart` accepted a `listen` at which no node calls

**Found by:** a tester of the operator's tools.

**How it showed.** On one machine, with `host = "127.0.0.1"`, every role got the machine's LAN address as `listen`. `check` passed. `restart` took both shields, which were ready but out of the edges' reach,
and the stream stopped for good. 5c03064 does the same.

**Cause.** `check` knew only of a remote node on loopback and of mixed address families, and `restart` only tried to bind.

**Fix.** An origin or shield with no `advertise` is refused if `host` and `listen` are different addresses, neither is a wildcard, and either is on loopback. `restart` makes all of `check`'s tests of `listen` on its nodes
before it stops the first, so this also holds for nodes of 5c03064. Each node makes them again on its own copy of the file.

**Limits.** Two addresses off loopback pass, as a NAT may join them, and so do host names but `localhost`. Edges and routers are left out, as viewers may know them by another address.

**Test.** `Listening.NothingIsRestartedIfAShieldOrOriginWouldListenWhereNoNodeCalls`. In the tester's case both commands now refuse, and the stream goes on.

**Cost.** `restart` now refuses a node whose `listen` only `check` refused before.
