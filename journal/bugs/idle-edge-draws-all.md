# An idle edge became nearly everybody's backup, and was overrun

**Found by:** an independent tester (a model).

**How it showed.** Thirteen edges had the same `link_rate`, and one had no viewer. It was the first backup of 80% of a site's 2,400 viewers. When that site was killed it was asked for twice its link, and 58 to 224 stalled while the other edges had room.

**Cause.** A link's places are its rate over what one viewer costs. With no viewer that cost was 0, and the link seemed endless. The edge then offered its quiet processor's guess, which [is known to be wrong twentyfold](../true-capacity.md).
One viewer of the lowest rendition would have misled it in the same way. Siblings, moves and evacuation all use that figure.

**Fix.** Until an edge has 20 viewers, the missing ones count as watching the highest rendition. A quiet processor offers at most 1,000 places for each loop, unless `max_viewers` says more.
This changes only what an edge offers to playing viewers. Newcomers come by steps, and can be refused.

**Tests.** `Control.AnEdgeThatHasYetToKnowItsAudienceOffersOnlyWhatItsLinkSurelyCarries`, which saw 169,830 places for 85 before, and the test after it.

**Cost.** An idle edge offers about half of what its link would carry of the usual mix, until its first guests have come.
