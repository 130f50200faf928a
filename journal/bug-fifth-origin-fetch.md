# Five origin fetches for one segment under congestion

**How it showed.** One shield was far from the origins, one origin failed its reads, and one edge had a lossy link. Both keepers asked twice, and the third shield once.

**Cause.** On congested links the third shield asks an origin, to spare the keepers' links. That was 2 + 2 + 1.

**Fix.** It does so only on a keeper's word. A shield that has the object, and asked the origins at most once, says `Spare-Fetch` with each piece. Dropping the third shield's fetch altogether
would be simpler, but [full-links.md](full-links.md) found that a halving needs its link.

**Test.** `OriginBound.HoldsWhenAnEdgeFindsItsLinksFull`, which counted 5 in most seeds.

**Cost.** The third shield first takes one piece from a keeper.
