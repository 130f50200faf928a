# A lost region asked its own origin again and again

**Found by:** an independent tester (a model), who checked the origins' bound.

**How it showed.** A region's packets to the others were lost for 16 s. A segment that was published in the first 200 ms of that cost 10 or 11 origin fetches, where 6 are promised.

**Cause.** The region listed a segment whose bytes never reached its origin. An edge that has tried every way insists, and that gave each shield its share of fetches anew, every second.

**Fix.** A shield that is cut off from the origins' majority does not let an edge insist on a segment of the live end. It does again once it is in touch, and always for older segments, which replays need.

**Test.** `OriginBound.DoesNotGrowWhileALostRegionsOriginLacksTheNewestSegment`, which counted 11 fetches before.

**Cost.** With two origins down, a shield that has twice failed to get one of the newest segments from the third waits until it has had another object from there.

**What is left.** Each shield of the lost region still has its first share. By reading, a region with more than two shields can exceed 6 that way. That was not run.
