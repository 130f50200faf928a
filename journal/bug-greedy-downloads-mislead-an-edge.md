# Greedy downloads can make an edge underrate its link (open)

**How it shows.** In `share-greedy`, 2 of 42 small runs lowered their site, and 1 of 4 at full size refused all its newcomers. Nobody stalled. The small runs had about a core each.
The one whose log was read was lowered before the crowd came, and the full-size run refused from its first newcomer on, so the crowd's size is not the cause. The small form is in CI, which it can therefore fail.

**Cause.** Not traced. The downloads fill the link for a moment, and the edge's estimate from that moment is probably too low. With 70% for newcomers in place of 85%, a smaller error refuses them.

**Not chosen.** Ignoring a full link for some seconds after excess would also put the ceiling off when the link really narrows beside a download, and then viewers stall.

**Test.** The scenario's own limits. In simulation `slow-readers` misses in 4 of 1,000 seeds, and `greedy-token` in none.
