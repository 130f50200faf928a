# Viewers are sent to an edge that only the nodes can reach

**Found by:** a tester of the core.

**Fixed.**

**How it shows.** An edge's public side was cut, and its links to the other nodes worked. A router went on sending it 51 of 100 newcomers, and a viewer who had been moved there was sent back at each of 11 reloads in 25 s. Its `/readyz` was 200.

**Cause.** An edge counts as alive while its figures come up through its polls. No node stands where the viewers do.

**Why it is not simple.** The only sign is that those who are sent do not arrive, and any client can give that sign by not following its redirects to one edge. A router that believed it could be made to drop every edge, one by one.
A moved viewer who comes back says nothing either, as most players go on reloading at their first edge.

**Fix.** Two signs must agree, and no client can give either: the edge reports that no viewer has called it for a second, and the node that would redirect
to it fails to reach its public name (`edge/redirect/reachability.h`).

**Not chosen.** The first sign alone would starve an edge that is only empty, or else spend a real viewer on each retry. The second alone would cost each router
a handshake with every edge every few seconds, and would drop a busy edge that only the router's own firewall hides. With both, a busy fleet is not called at all.

**Test.** `tests/end_to_end/unreachable-edge.test.mjs`. Of the last 40 newcomers about half were lost, and now none is.
