# A starting or cut-off node judged viewers by rules that it did not have

**Found by:** two independent testers (models).

**How it showed.** A starting edge gave playing viewers 503, and served expired overflow URLs. A cut-off edge or router gave 403 to tokens of a key that had been stored since.

**Cause.** Access was judged before freshness, and pulls were never judged again.

**Fix.** Where settings may be stored, an edge whose timeline is older than the request redirects or holds what it would refuse, and then handles it anew. Such a router leaves tokens to the edges. Pulls wait for the first timeline.
A first version held only once the timeline was a second old, which left the first second of a cut.
Still open: that second at a router, and a lifted revocation in a cluster with no stored settings.

**Test.** `StoredSettingsAtEdge.AreAwaitedByAnEdgeThatIsCutOff` and `AreAwaitedFromTheFirstMomentOfACut`. `AreAwaitedBeforeAViewerIsRefusedForGood` had demanded the 503, and now demands the hold.

**Cost.** Where settings may be stored, a 403 waits for the next refresh, and at a cut-off edge for as long as the cut.
