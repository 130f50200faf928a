# An edge that could reach a shield was never served

**Found by:** the review of release 5c03064.

**How it showed.** The edges ahead of it answered, but reached no shield. It reached two of four, though not its own first two, and stayed stale for the whole cut.

**Cause.** With two neighbours answering and stale, an edge guessed that the origins were down, and did not search.

**Fix.** It keeps to its own two shields only while both answer, as only that shows the origins to be at fault. The search then begins with its quick first pass. Without that,
2 of 8 positions of the reachable shield still took over 4 s.

**Test.** `LateFills.AnEdgeFindsTheOnlyShieldThatItsCellCanReach`, which failed for 6 of 8.

**Cost.** If the origins and a shield are down at once, the edges that poll that shield search.
