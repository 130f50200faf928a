# A slow provider stalled the viewers of other providers

**Found by:** a second reader of another fix.

**How it showed.** A second reader throttled the own paths of 30% of the viewers to 480 kbit/s, on a link that was 60% used. The others stalled in 38 of 100 seeds.

**Cause.** A quarter of deliveries being late means a full link. The slow viewers' bytes then looked like its queue, and the pacer halved everybody's rate to drain it.

**Fix.** A queue on the link makes nearly everybody late, or drops packets. Unless one of these was seen in the last 8 s, the pace stays at nine tenths of the demand or more.
An edge with under about 80 viewers has too few deliveries to tell in time, and is left as it was: applied to all edges, the rule stalled 4 or 5 of 100 small halved sites, against 1.

**Test.** The case `throttled-provider` of `simulate_overload`. Nobody else stalls in 1,000 seeds.

**Open,** as `slow-provider`. The site is still lowered in 72% of them. With half of the viewers throttled, the others stall in 35 of 200 seeds.
The second reader also throttled a quarter on a link that a crowd had filled, and on one that had just narrowed: 10 and 33 of 100 stalled, about as before.

**A second attempt.** Among 20 votes, half being late passed for nearly all now and then. That now takes 60 votes. With half of the viewers throttled, the others stalled in 19 of 150 seeds against 32, and in 25 of 200 fresh ones.

| Also tried, on 150 seeds | Lowered, at 30% slow | Others stall, at half | Why not |
|---|---|---|---|
| As it was | 107 | 32 | |
| No ceiling while the fault may be a provider's | 53 | 36 | More stalls |
| The link is not full while it may be | 2 | 12 | A link that had narrowed stalled once, and a crowd overfilled one |
| Nor while under half are late | 9 | 30 | It saves only picture. By reasoning, a link that queues each flow apart makes just the large renditions late, and would go unnoticed |
