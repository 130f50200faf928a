# Viewers are sent to an edge that only the nodes can reach

**Found by:** a tester of the core.

**Open,** as `edge-cut-off-from-viewers`. No fix has been tried.

**How it shows.** An edge's public side was cut, and its links to the other nodes worked. A router went on sending it 51 of 100 newcomers, and a viewer who had been moved there was sent back at each of 11 reloads in 25 s. Its `/readyz` was 200.

**Cause.** An edge counts as alive while its figures come up through its polls. No node stands where the viewers do.

**Why it is not simple.** The only sign is that those who are sent do not arrive, and any client can give that sign by not following its redirects to one edge. A router that believed it could be made to drop every edge, one by one.
A moved viewer who comes back says nothing either, as most players go on reloading at their first edge.

**Left to try.** An edge could report for how long no viewer at all has called it, which no client can make longer. Whoever has redirected to it since could then prefer the others, and try it again now and then.
That needs a new figure in the table of places, and a rule that does not starve an edge that is only empty.

**Remedy.** Probe each edge's public name from outside, and `tidewave drain` one that fails.

**Test.** `tests/known_issues/unreachable-edge.test.mjs`, expected to fail.
