# `revoke --lift` missed a revocation by id that 0.3.0 had stored

**Found by:** an independent tester (a model) of the latest fixes.

**How it showed.** The command said done, and the session stayed revoked.

**Cause.** [Ids got a new key](revocation-reaches-other-channels.md), and only that was lifted.

**Fix.** A lift, which only the operator can give, takes both keys.

**Test.** `RestrictionOrders.ALiftReachesARevocationThatWasStoredUnderTheBareId`.

**Cost.** None.
