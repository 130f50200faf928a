# Which shield gets a segment

**The problem.** 2,000 edges must agree on a shield for each segment, and on the next one to try, without talking to
each other, and while their lists of shields differ during a reload.

| Scheme | Verdict |
|---|---|
| A ring with virtual nodes | Reasoned only. It needs a table, and at 160 points a node the fullest of 40 gets about 1.18 times the mean. |
| Maglev | Reasoned only. It gives one owner and no agreed order after it. |
| Bounded loads | Reasoned only. Each edge would judge load alone, so they would disagree. |
| **Rendezvous** | Chosen. 40 XXH3 hashes and a sort for each fill. Over 40,000 keys each of 40 shields is within 12% of its share. |

What decided it: two shields stand in the same order whoever else is on the list. So "wait only on a shield that
outranks you" cannot loop, however the lists disagree. A shield compares scores and not places, so it also works while
it is being drained and is on no list, not even its own.

**The key is the checksum,** not the URL. A stand-in, a lowered playlist and every session's URL then share one cached
copy, and the origins store by the same key. Hashing the rendition instead would keep connections warm, but would put the
whole top rendition on one shield all night.

**No ejection.** An edge remembers nothing about a shield that failed a fill. A dead shield refuses within a round trip,
and a silent one costs 30 ms. The one exception came from reading "a live edge is one that can reach *a* shield": with 39 of
40 cut off silently, walking the ranking would take seconds for each segment. So the shield that last gave a refresh is
always third on the route, and it fills from the keepers like any other.
