# A site was lowered when a cut healed

**Found by** an independent tester (a model) who recorded a cluster under faults. In 3 of 23 runs a far site played the lowest rendition for 30 s after a cut of 8 s, though no link was full.

**Cause.** An edge judges its link to the shields by the rate since its oldest live fetch began. For a fetch from before the repair, that took the cut for time on the link. The wait for new connections passed for the queue.

**Fix.** The rate counts from the return of contact, as the fetch's age already did.

**Test.** `LateFills.TheTimeOfACutDoesNotCountAgainstTheLinkThatIsBack`.
