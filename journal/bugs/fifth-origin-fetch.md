# Five origin fetches for one segment under congestion

**Found by:** the review of release 5c03064.

**How it showed.** One shield was far from the origins, one origin failed its reads, and one edge had a lossy link. Both keepers asked twice, and the third shield once.

**Cause.** On congested links the third shield asks an origin, to spare the keepers' links. That was 2 + 2 + 1.

**Fix.** It does so only on a keeper's word. A shield that has the object, and asked the origins at most once, says `Spare-Fetch` with each piece. Dropping the third shield's fetch altogether
would be simpler, but [full-links.md](../full-links.md) found that a halving needs its link.

**Test.** `OriginBound.HoldsWhenAnEdgeFindsItsLinksFull`, which counted 5 in most seeds.

**A fault of the first fix.** The third shield got that word with an ordinary piece, which waited for room on the full link. No test played a halving, so nothing failed. On real processes, with the
shields' links halved, 3 runs of 4 then stalled 36 to 81 viewers, against none of 3 before. It now asks for one byte, outside the window. In virtual time the caught round takes, over 60 seeds:

| | Median | Slowest |
|---|---|---|
| The third shield needs no word | 3.08 s | 3.5 s |
| The word comes with a piece | 3.56 s | 4.2 s |
| That, and the [first rule for silent shields](flapping-links-look-full.md) | 3.80 s | 7.7 s |
| The word comes with a byte | 3.10 s | 3.5 s |

`ShieldLinks.ThatAreHalved*` now plays it.

**Cost.** One small request, and its round trip.
