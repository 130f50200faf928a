# One faulty shield made origin fetches grow with the number of sites

**Found by:** the review of release 5c03064.

**How it showed.** A shield's link passed small packets and lost large ones. One segment cost 13 origin fetches with 8 sites, and 21 with 16. The bound is 4.

**Cause.** A shield forgot a failed fetch within a second, and each later request made it ask the origins again.

**Fix.** `cache::OriginTally` counts a shield's origin requests for each object, for as long as the timeline lists it. After two in vain its route has no origins, so it can still fill
from the other keeper, and otherwise fails at once.

Something must end that, or two keepers that failed in an outage would never have the segment.

| Ended by | |
|---|---|
| Time | Grows with the time for which viewers rewind |
| Any whole body from an origin | Grows with the flaps of a link, and a quiet channel never gets one |
| **An edge that has tried its whole route in vain** | With one sound shield in reach no edge does. It counts once a second at most |

A fill says `first=1` until then. Edges of the older release never say it, so they are served as before.

**Tests.** `OriginBound.HoldsWhenOneShieldsPollsPassButNoSegmentReachesIt` (13 before), and `OriginBound.ShieldsThatHaveSpent*` for the recovery.

**Cost.** About 100 bytes for each object. After an outage of all origins, an edge needs a second try.
