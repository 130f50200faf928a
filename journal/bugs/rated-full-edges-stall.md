# Full edges that knew their links stalled with no fault

**Found by** the overload sweep. Partly fixed: the rest is open, as `rated-full-edges-stall`.

**How it showed.** With a true `link_rate`, and 70% of it in use, a viewer stalled in about 2% of simulated runs.

**Cause.** Both pinned seeds had a link that queues under 30 ms, about one segment of the top rendition. The pacer kept the mean rate, but let each segment go whole.
One that met anything in the queue was dropped, and TCP's timeouts doubled until the player gave up.

**Fix.** A segment that takes the link over 15 ms leaves in equal slices, at the link's rate. From about 1 Gbit/s on, usual segments still go whole.

| 40 runs with queues of 20 to 30 ms | With a stall | Stalls |
|---|---|---|
| Before | 13 | 46 |
| Pacing at 80%, not 95% | 13 | 27 |
| Slices of 10 ms | 5 | 5 |
| Slices of 15 ms | 1 | 1 |
| Those, and pacing at 75% | 1 | 1 |

I had guessed that smaller slices would do better. In the model they wait for the first one's acknowledgement, and then leave together.

**What is left.** With such queues, 7 of 200 runs have a stall. TCP sends lost bytes again, and opens its window, at moments that the pacer does not choose.
Most of that was [an error of the model](../link-estimate.md#the-models-tcp-was-wrong). Without it, 1 run of 600 has a stall.

**Tests.** `ALinkOfAMegabyteASecond`, and the two seeds in `NobodyStalls`. The case `rated-short-queues` pins the rest.
