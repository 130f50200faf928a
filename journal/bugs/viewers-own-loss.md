# Loss on viewers' own links closed an idle edge

**Found by** an independent tester (a model) who compared releases. 0.2.0 did not have it, and 0.3.0 does.

**How it showed.** After 25 viewers whose own links dropped packets, an edge with no limit admitted 1 to 16 of the next 100, in all of 8 runs. In half it lowered its site.

**Cause.** All loss in a connection's second and third segment was laid to the edge's link, and those viewers' rate became its capacity.

**Fix.** Loss counts only once the session has fetched such segments in real time, as lateness does. All 100 were then admitted, and nobody was lowered, in 10 of 10 runs.

| Also tried | The same real runs | Cost in simulation |
|---|---|---|
| Counting only loss above twice the connection's mean, from its third segment | 100 admitted | Of 1,500 runs on full links, 23 had a stall and not 15 |
| The same from its second | 100 admitted | Two cases that allow no stall had one |
| The fix alone | 100 admitted | No count of the sweep changed |

**Left open,** and [mostly mended later](crowded-homes-look-like-a-full-link.md): newcomers whose own links lose over 4% and keep up all the same. Their loss is also the first sign of a link that a crowd fills, and a stall is worse than a refusal.
The first case also came back once on overloaded cores, with 16 of 100 admitted, and then not in 20 more runs on busy ones. Whether its viewers seemed to keep up was not traced.

**Tests.** `SamplerOfLoss`.
