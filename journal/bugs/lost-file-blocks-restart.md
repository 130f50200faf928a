# A file that no origin had blocked every restart of an origin

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed.** After `restore --allow-missing` had given up one segment, `restart origin` exited with 1: "still lacks copies". `replace-origin` waited too. By reading, that lasted until the segment expired.

**Cause.** `is_healthy` in `src/ops/control/spare.cc` demanded that no copy be missing, though no wait can bring a file that nobody has, and no restart can harm it.

**Fix.** An origin reports as `copies_lost` the missing files for which both peers last answered 404. The commands wait only for the rest. `status` still calls the loss critical.

The existing count of files that "no origin that it reaches" has would not do. The origin that is out of reach may hold the only copy, and be the one that is to be replaced.

**Tests.** `Repaired.ACopyCountsAsLostOnlyWhileBothPeersSayThatTheyLackIt` and `SpareOrigin.NotWhileAnotherLacksACopyUnlessNoOriginHasIt`.
