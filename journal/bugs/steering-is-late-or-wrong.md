# Steering came too late, or led to the wrong place

**Found by** an independent tester (a model), with stock players in Chromium on one busy machine.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One dash.js of five stopped for good when its site of ten edges was killed. In a trace, steering said so after 3.6 to 4.6 s | Each relay on the way to the steering edge added up to 0.9 s, as it asked for other sites seldom. Sites of two edges had hidden that | A relay asks for them in every period, and passes on their true age | `Tables.RelaysHardlyDelayTheNewsOfAnotherSitesLoss`: up to 3.8 s before, and under 2.3 s now |
| With segments of 1 s, hls.js froze for 1.1, 2.9 and 4.0 s at a silent edge | It buffers 3 s, and asked every 5 s | Such a session asks every second | `SilentEdge.PlayersOfShortSegmentsAskEverySecondAndGoHomeNoSooner` |
| hls.js left a silent joined edge in time, and froze for 4 s after that edge's lease had run out | An edge that is no member is not listed as silent, so its viewers were sent home to it | Nobody is sent to an edge that has left | `SilentEdge.NobodyIsSentBackToOneThatHasLeftTheCluster` |
| In virtual time, a dead edge's viewers were sent to a backup with no spare place | A silent edge counted as a lost site, though its viewers may be playing from their own site's reserve | They leave only for a site with a place to spare | `SilentEdge.ItsPlayersAreNotSentToASiteWithNoPlaceToSpare` |

Players that ask every second were also sent home five times as fast as the manual says. Their chance at each question is now a fifth.

**Cost.** In a fleet of up to 1,800 edges, relays always fetch the table that they used to fetch only while their site redirected. That has since been [extended to 3,600](../steering-from-silence.md#fleets-of-over-1800-edges).

**Not chosen.** Telling every edge at once when a site's state changes: in a large fleet some edge is always coming or going, so all would get the whole table all the time.

**What held.** Paid and bound sessions, `rewind.m3u8`, low latency (0.6 s in six players), a drain under dash.js, and the end of an event at a backup.

**What is left.** Steering knows the edge that gave the master. A viewer who was moved since, or whose later connections reach another edge under the site's name, is not steered away when that other edge goes silent. That is the known issue `moved-viewers-are-not-steered`.

## Measured afterwards

Steering told of a killed site of ten edges after 1.1 to 2.1 s, and none of four dash.js players froze. Nor did three hls.js players with 1 s segments. Each is one run.
Forty sessions asked 10,269 times while two origins and a shield were paused in turn and every node was restarted, and none was told to leave. Their 2,584 MPDs, from any of 20 edges, never went back in `publishTime`.

By an edge's processor time under wrk, in two rounds on a busy machine, an MPD with backups cost 45 µs and a plain one 25 µs, both at 2,000 a second. A reply is 4.6 KB against 1.3 KB with gzip. A steering reply cost 11 µs at 70,000 a second.
