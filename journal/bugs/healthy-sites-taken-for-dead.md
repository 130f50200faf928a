# Edges took healthy sites for dead

**Found** by an independent tester (a model) that recorded clients' requests. With no fault, an edge now and then steered viewers away from their site for 0.9 s. If it was cut off just then, it never redirected.

**Cause.** An edge asks its relay for the other sites every 0.9 s, and the relay asks a shield as seldom. Two answers could so hold the same figures, which the edge took for a late copy that had expired.

**Fix.** A parent's word on another site's figures counts until they are two such rounds older than it says. That bound keeps two edges that ask each other from keeping a dead site alive.

**Test.** `Tables.AnEdgeBehindRelaysTakesOnlyADeadSiteForDead`.

**Cost.** An edge behind relays can take up to 0.9 s longer for each to drop a dead site, unless its own site is redirecting, or [its fleet has at most 3,600 edges](../steering-from-silence.md#fleets-of-over-1800-edges).
