# A starting or cut-off node judged viewers by rules that it did not have

**Found by:** two independent testers (models).

**How it showed.** A starting edge gave playing viewers 503, and served expired overflow URLs. A cut-off edge or router gave 403 to tokens of a key that had been stored since.

**Cause.** Access was judged before freshness, and pulls were never judged again.

**Fix.** Where settings may be stored, an edge whose timeline is over a second old redirects or holds what it would refuse, and then handles it anew. Such a router leaves tokens to the edges. Pulls wait for the first timeline.
Still open: the first second of a cut, and a lifted revocation in a cluster with no stored settings.

**Test.** `StoredSettingsAtEdge.AreAwaitedByAnEdgeThatIsCutOff`. `AreAwaitedBeforeAViewerIsRefusedForGood` had demanded the 503, and now demands the hold.

**Cost.** A stranger waits at a cut-off edge, where it got 403 at once.
