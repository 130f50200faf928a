# Crowded home links looked like a full link

**Found by:** timing downloads with `tidewave bench --networks path --shared --viewers 450`.

**How it showed.** With its core a third busy, the edge served 69 viewers, refused the rest, and took 560 ms for a segment. nginx served all in 406 ms, and 0.2.0 in 414.

**Cause.** Each of those links loses about 7% of its packets, and 4% more than usual means congestion. [The redesign](../overload-redesign.md) counted all loss of a connection's
second and third segment, and later all above its mean. So the edge took its first few viewers' rate for its link's capacity. No simulated case had an audience whose own links all lose packets.

| What counts as loss, with 400 viewers, one round each | Served | A segment's mean, ms |
|---|---|---|
| Above the connection's mean, from its second segment, with at most 12% excused at first | 89 | 571 |
| The same without that limit | 282, lowered | 365 |
| Above twice the mean, from the second | 326 | 498 |
| Above twice the mean, from the third, as in 0.2.0 | 400 | 404 |

**Wrong guess:** that one segment is enough of a sample. It is about 700 packets, but they are lost in a few bursts (reasoned only).

**That last rule costs stalls.** The loss of newcomers' second segments is the first sign of a link that a crowd fills. What tells the two apart is the rest of the audience: on crowded homes it has always lost as much.

| The loss that is excused | Served on the path, one round each | Simulated runs with a stall: of 900 from seed 920001 | Of 3,000 from seed 930001 |
|---|---|---|---|
| 0.4.0: none in a connection's first three segments, then its own mean | 149 of 200 | 8 | 36 |
| All until its third segment, then twice its own | 200 of 200 | 21 | |
| Twice its own, from the second | 189 of 200 | 9 | |
| Its own, with segments that lose less counted against those that lose more | | 34 | |
| Twice the audience's mean at first, then twice its own | 299 and 299 of 300 | 9 | 48 |
| Its own and the audience's | 298 and 293 of 300 | | 42 |
| **The audience's twice at first, then its own and the audience's** | 298 and 298 of 300 | | 37 |

The 900 are `cold-crowd-link`, `stay-full-site` and `lose-edge-link`. The 3,000 add `halve-twice-link`, `halve-one-of-many` and `rated-short-queues`. All used [the old model of TCP](../link-estimate.md#the-models-tcp-was-wrong).

**Wrong guess:** that counting only a segment's excess over the mean was the error, as it never comes out below zero. With signs, the viewers who had met an earlier congestion hid the next one.

**Still open,** as `lossy-newcomers-close-an-edge`. In the new case `crowded-homes`, 0.4.0's rule refuses viewers in 60 runs of 60, and this one in 3 of the first 200 and none of 600 others. Those three have not been traced.

**Tests.** `SamplerOfLoss`, and the case `crowded-homes`.
