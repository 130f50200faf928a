# A router or edge that was cut off refused viewers by an old rule

**Found by** an independent tester (a model) of an earlier fix.

**How it showed.** A good token got 403, which players take for final:

- at a router, in the first second of a cut, or just before a change of the channel API reached it;
- at a cut-off edge of a cluster with no channel API, after `revoke --lift` or the end of a blackout.

**Cause.** A router trusted its settings for a second after each refresh. An edge doubted its rules only if settings could be stored.

**Fix.** A router holds each refusal until a refresh that began after the request, as edges do. If none comes within a second, it leaves the token to an edge. An edge that has a revocation or blackout, and has heard nothing for a second, holds or redirects those whom it would refuse.

**Not chosen.** Holding every refusal for 1.25 s is simpler, but slow. Leaving every token to the edges would let strangers use up newcomers' turns.

**Cost.** With the channel API on, a router's 403 waits for one refresh.

That left [crowds at an edge](crowd-refused-by-an-old-rule.md).

**Tests.** `CutOffRouter.RefusesNobodyByARuleThatHasJustChanged`, the test after it, and `StoredSettingsAtEdge.ALiftIsAwaitedLikewiseThoughThereAreNone`.
