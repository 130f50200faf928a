# A rehearsal passed though its viewers stalled

**Found by** an independent tester (a model): 11,007 stalls were printed as "0 stalls".

**Cause.** Stalls at a silent site, and those of low-latency viewers, had counters of their own, which the verdict ignored.

**Fix.** Both count against promise 5. The stalls themselves are not fixed, so the two silent cases of `tests/long/site-loss.test.mjs` still need bounds as expected failures.

**Test.** `Play.AStallCountsThoughItsSiteIsSilentAndItsRecoveryIsTimed`.

## An attempt at the stalls

The reference player asks for a segment with 4 s left, and needs 4.1 s and a round trip to get past two silent edges. But it reloads with up to 6 s left. So a trial build held each playlist at the session's own site,
so that the silence would mostly begin under a reload. One rehearsal each, of the busiest site going silent:

| Hold | Its viewers who stalled | Start-up, p99 | Segment wait, p99.9 | Publish to fetched, median |
|---|---|---|---|---|
| None | 375 of 380 | 0.14 s | Within its guard | Within its guard |
| 0.7 s | 16 of 352 | 0.79 s | 0.64 s | 0.92 s |
| 1.7 s | 9 of 358 | 1.80 s | 1.61 s | 1.38 s |

A first trial also held guests' playlists, which used up the gain: over 90% stalled.

It was not kept. It breaks those two guards for all viewers, and still breaks the promise. It helps only a player with one request at a time and these timeouts, while stock players
would far more often have [a request at the silent machine](request-to-a-silent-machine.md). And no server can help a player whose site goes silent as it asks for a segment: that is [two silent edges in a row](too-little-buffered.md).
