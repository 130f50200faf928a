# When a firewall forgot its connections, each cost a second

**Found by:** a tester of the core.

**How it showed.** A firewall between shields and origins lost its table, so open connections were dropped silently while new ones passed. With 30 channels every cache was stale for 16 to 18 s, and 89 of 180 fetches missed the 4 s.

**Cause.** A call always took an idle connection, and its timeout said nothing about the others. A silent parent is polled once a second, and each shield had up to 25 connections to each origin.

**Fix.** If nothing has come from a peer since a call left, and TCP has timed out twice on that call, the pool dials. If that gets through while the silence lasts, the idle connections are dropped.
A peer that is slow or hung still acknowledges, so it is sent no more handshakes than before. The same run now has caches stale for 1.8 s, no late fetch of 96, and the worst at 2.4 s. Between edges and shields the worst fell from 6.4 to 1.2 s.

**Tests.** `TransportTest.ConnectionsThatAFirewallHasForgottenAreNotTriedOneByOne` and `APeerThatOnlyHoldsItsCallsKeepsItsConnections`.

**Cost.** After a cut of about a second or more, a node may open its connections anew.

**Left.** Where a firewall forgets only idle connections and others go on answering, each dead one is found by the call that takes it. A fill is then hedged.
