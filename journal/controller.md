# One controller

**The problem.** Overload control had grown to about 130 constants, each added after one noisy run at 1% of the bytes
([admission](admission.md), [a crowd](crowd.md), [the pacer](pacer.md), [lowering](lowering.md)). It measured how *busy* each resource was, and
anybody can make a resource busy. So one token on 300 connections lowered a site, 12 stopped readers looked like a full link, and one connection
that repeated the master took every place.

## The old design and the new

| | 919eca0 | Now |
|---|---|---|
| What a resource says | Its share in use, with six thresholds | Places: its capacity over what one viewer costs for a second of media |
| Processor | The process's clock, late timers, and a remembered count | Work done, over the time in which the loop ran, waited for a core or was stopped, and interrupts |
| Link | Deliveries against the audience's usual time, by the loop's clock | Each against its own connection's, by the kernel's clock, less the time that the receiver held it |
| Pacer | A window, in order of rough classes | A pause and then a rate, in order of when each buffer would run empty |
| A place | From the master | From the first segment. A booking counts as much as recent ones were used |
| Excess | Repeats waited 400 ms | Waits for spare capacity |
| Constants | About 130 | 30, in `overload/tuning.h` |

The count flatters a little. Several constants serve more than one rule, some rules use halves and doubles of them, and the order in which
`net/http/server_turns.cc` takes connections keeps its own ten or so.

A fixed limit for each session was the first idea (reasoned only). It would also hold back a download on an idle edge, and every benchmark that uses
few sessions. So excess gets what is left, and is not limited at all while nobody else plays.

## The simulator

`simulate_overload` runs the real controller on a model of a core, a listen queue, a link that drops its tail, and TCP's windows and timeouts. A seed
draws the edge's size, the cost of a request, the link's queue (20 to 200 ms) and the viewers' paths. Options were compared on 24 to 60 seeds a
case, and the result on 200 of each, 4,400 in all. Those found that a falsely learnt capacity could last for minutes, because a probe had to show 11% more. It now has to show 5%.

| Question | Options, and stalls in all seeds of a case | Chosen |
|---|---|---|
| What share of late deliveries is a full link? | A slow ramp: a half, 3,303 (some never noticed); 0.4, 200; 0.3, 16; 0.2, 3 | A quarter, at 1.3 times the usual time |
| Pause when the link fills? | A crowd: no, 70; until the backlog has gone, 22. Halving: 24 and 11. Pausing longer, 4,173 | Until it has gone or the link runs dry |
| Pace how far below the capacity? | 5% and 10% were alike. 20% lowered 7 crowds of 40, against 3 | 10% |
| Move at once? | Seven small edges halved: at once, 1,993 in 60 seeds; lower when a third are short, 1,232; also wait 500 ms, and mend the pause, 33 in 30 | The last |
| Lateness that pacing does not cure | A longer path for all: believe it, 704; forget the capacity after 3 s, 1, but then 348 in a crowd; keep it and probe, 0 | Keep it and probe |

**Wrong guess:** that a full link makes *most* deliveries late. With a shallow queue, two thirds passed at once at twice the capacity.

| Cases, 40 seeds each, on the final rules | Seeds that missed |
|---|---|
| Calm; ramps and cold crowds on a processor; `max_viewers`; a proxy; slow readers; one edge halved; a site's processors halved | None |
| A crowd on a processor | 1 played 76%. The median is 86% |
| A crowd, a cold crowd and a ramp on a link | 7, 10 and 3, with 44 stalls in all. At least 82% played |
| A site's links halved, on one large edge and on seven small ones | 6 and 8, with 39 stalls in all |
| A greedy token; up to 300 connections that repeat the master | 2 and 4 refused somebody |
| A link that widens | 6 refused somebody |
| A pause of up to 1 s | 2 lowered, and 1 had a stall |
| A suddenly longer path for all | 1 had 330 stalls, and 30 lowered the site |

The misses are written into the cases, so that CI fails if one grows. Those on links are a few viewers who lose the same packet several times
before the link is known to be full. After a link widens, places come back in steps, which can refuse part of a quick crowd. A quota
that cannot be read is filled to two thirds by a crowd.

## What only real processes showed

| Seen | Cause | Change |
|---|---|---|
| 32,000 to 39,000 stalls in `overload-processor` | Edges moved viewers to neighbours whose listen queues the crowd had filled, and admitted in each lull | No admission or move while newcomers queue and connecting takes a quarter of the time |
| Up to 44 stalls in the small `overload-link` | 40 redirected newcomers reached a link for 52 within 300 ms | Redirected bursts go in by steps, and starting viewers wait behind playing ones |
| The same viewer stalled in run after run | Its rewind was last in the queue, and its live segment behind that on one connection | All of a playing session's share is urgent |

Pacing segments for the *processor*, so that playlists pass them, raised the simulator's least buffer from 1.2 to 1.7 s. Beside a real spinning
process it gave over 7,000 stalls in three runs of six, against 279 in one of six without. Probably a paced loop counts its waits for the core as work, and
paces lower still. It is in 4fa9e61's parent.

In `overload-processor` on machines of 8 cores, 919eca0 had 9, 22 and 201 stalls with 44,505, 41,295 and 26,563 viewers. The new code had 0 to 231 in
nine runs, with 26,845 to 49,328. In both, stalls follow the machine's speed.

**Not solved.** A TLS crowd at one whole core got its site lowered in eleven runs of twelve: the measured capacity fell by up to a third while the crowd
lasted, for a reason not found. The small forms of the processor's scenarios overload nothing, because 35 viewers cost less than an idle edge. In CI
those rules rest on the simulator, where taking each out must fail its case.

## The review: false and wrong link capacities

The table of misses above is from before this. Options were compared on 60 to 120 seeds a case.

| Seen | Cause | Change |
|---|---|---|
| Small edges on a busy machine lowered their site, "for the processor" | The link's queue made the processor's count believed | A resource's count needs its own queue |
| Small `share-greedy` lowered in 8 runs of 9 | A link that is idle half the time already makes segments late, and its mean rate was taken for its width | It is at least as wide as its quickest late delivery. 0 runs of 4 |
| A few stalls whenever a shallow link filled | A retransmission met the queue that pacing at 110% had filled again | Late deliveries that lost packets raise the alarm at a tenth, and then the pace stays below the capacity |
| Hundreds stalled, unlowered, when a link narrowed by a quarter | A capacity a fifth too large was never corrected, and the lateness was then doubted | Correct it when the link carries less than it is offered for 2 s |
| Refusals long after a false alarm | Lowering leaves too little traffic to probe with | Test hard at once, and forget a capacity that is beaten by a fifth |
| Refusals beside a greedy token, or repeated masters | The queue that excess left, and bookings that nobody uses | Neither refuses now |

| Case, 200 seeds | Seeds that missed (stalls), before | After |
|---|---|---|
| A crowd on a link | 24 (35) | 5 (0) |
| A cold crowd on a link | 49 (176) | 9 (8) |
| A ramp on a link | 17 (84) | 0 |
| A site's links halved | 22 (44) | 3 (12) |
| Seven small edges halved | 47 (213) | 33 (222) |
| A longer path for all | 5 (1,335) | 0, but 137 lowered |
| A greedy token | 20 (1) | 2 (0) |
| Repeated masters | 11 | 6 |
| Slow readers | 0 | 2 |
| A fifth behind a congested provider | About 90, and 24 lowered (scaled from 110 seeds) | 114 (1), and 63 lowered |

The last two rows are the price of heeding loss. Never pacing below the demand cured most of that lowering, but halved links then stalled in 9 seeds of 80, against
none. Raising the capacity while a late link keeps up stalled 99 on halved edges, and went again. Taking the drain rate as the capacity changed nothing.

**Not solved.** A delay of 60 to 300 ms for all viewers, for under a second, lowers the site in 185 seeds of 200. In its first moments it looks like a halved link,
and by reckoning a halved link leaves no time for a second look. The small `overload-link-tls` still admitted only 40 of about 60 in one run of three on a busy machine.
At full size it played 1,101 of 1,200 with no stall, and 694 in a run that was short of processor time before its link was capped.

## Halving the processor of a very small edge

The small form of `halve-site-processor` had 35 viewers on two edges, and stalled in 4 of 10 runs. A trace showed why. The quota was a few percent of a core, and the edge stood
still for half a second at a time. Its 13 viewers sent too few requests for a queue to show: at most 55% of them had waited, and the estimate of its places swung between 2 and 26.
The site was lowered after 3 s or more, or never. With 300 viewers 3 of 8 runs stalled, and with 600 none of 7, all on a busy machine. The small form now has 600. The cause is in the
next section.

## A second look

The sections above describe the rules before this one. They had four faults: a brief delay for all lowered the site in 185 seeds of 200, a congested fifth did in 63,
the small `lowering` stalled in 2 runs of 14, and on a realistic path the edge refused with its core 55 to 73% busy.

**Wrong guess:** that a halved link leaves no time for a second look. If the link serves a share *s* of the demand and is never idle, the last full segment is late by
(*d* + 2.4 s)(1/*s* - 1), where *d* is the time to lower. Within the player's 4 s that allows 1.6 s at *s* = 0.5. A trace of `lowering` showed where the time went. The pacer
paused, measured its own pause as the link's capacity, and then used three quarters of the link. It also took 1.8 s to lower.

| Question | Options, and seeds that missed | Chosen |
|---|---|---|
| How to count late deliveries | A quarter of the last 20 is reached by chance over a third of the time when a fifth are late (calculated), and says nothing of when it began | A cumulative sum |
| How to count loss | By deliveries, the congested fifth lowered 24 of 60. By bytes, and with that sum, none | Bytes, beyond twice the connection's own rate |
| How long must lateness without loss last? | A brief delay lowered 36 of 60 at 0.4 s, 2 at 0.7 s and none at 1 s. Small halved edges stalled in 11, 12 and 18 | 0.7 s |
| Wait in a rush of joins too? | A cold crowd missed 10 of 100 if so, and 4 if not | No |
| Pace during the look? | At the demand, it hid the lateness and gained nothing | No |
| Hold newcomers during the look? | A slow ramp lowered 20 of 100 without, and 7 with | Yes |
| Empty the link's queue? | Never: halved links stalled in 17 of 60. Always at once: uneven small sites stalled in 19 of 100. From 0.1 s of queue they stalled in 27 of 1,000, and from 0.5 s in 6 | At once after loss, and otherwise from 0.5 s |
| Should every edge pace once its site is lowered, as 919eca0's did? | Uneven small sites stalled in 134 of 1,000, against 27 | No |
| Lower at once and take it back | Reasoned only. About two brief delays in five would still cost a lowered segment | No |

Two rules went, since no case needed them: forgetting a capacity that is beaten by a fifth, and pacing at 130% when it is below the demand. On real processes the first had
let a waiting crowd onto a full link. The model of a link also had a fault: a queue shorter than one segment dropped it for ever.

| Case, 200 seeds | Before | After |
|---|---|---|
| A brief delay for all | 185 lowered | 12 lowered, 10 refused |
| A congested fifth | 63 lowered, 51 more missed | None lowered, 8 refused |
| A longer path for all | 137 lowered | 38 |
| A greedy token; slow readers; repeated masters | 2; 2; 6 | None |
| A site's links halved | 3 stalled | 4 |
| Seven small edges halved | 33 stalled | 40 |
| A crowd on a link; a ramp on one | 5 missed, with no stall; 1 in 60 lowered | 12, of which 5 stalled; 17 lowered |

The last three rows are the price. The column "after" is from just before the threshold of 0.5 s.

| Seen on real processes | Cause | Change |
|---|---|---|
| Refusals at 55% busy | The estimate kept its lowest reading for 20 s, and a machine's speed varied by half from second to second | It is kept only after 95% or a queue |
| The small `halve-site-processor` noticed after 3.4 s, and stalled | A third of the requests follow a reply and are read at once, so never did *all* of them wait | A quarter is enough while it serves under 85% of its viewers |
| The small `overload-link` stalled in 3 runs of 75 | Probably viewers moved onto other full links. The run that was traced had 23 moves | A link that was full in the last 8 s offers no room |
| The small `halve-site-processor` still stalled in 3 runs of 36 | Two of them had moved 20 viewers to the other halved edge | A loop that was full in the last 3 s, or is busy and begins to queue, offers no room |
| The small `lowering` still stalled in 3 runs of 48 | Moves to small edges that had not yet noticed. In the model, 6 of 1,000 uneven sites stalled, and then none | No room on a link that looks late, and no moves just after a cut |
| Clients that only reconnect closed a half-empty edge | A crowd at the door meant no places at all | It means 15% fewer |

**Not solved.** With nine rehearsals on eight cores, the small `lowering` still stalled one viewer in 2 runs of 54. Its edges have 13 to 60 viewers, and their links' queues hold
several seconds. With 1,400 viewers it stalled in none of 66. The small `halve-site-processor` stalled in 4 runs of 54 at a share of 0.59. About a fifth of such an edge's time is fixed, so it now gets 0.66,
and stalled in none of 42.

The benchmark's viewers skip segments, so each seems to cost about 1.4 times what it does, and the edge can still refuse them at 60 to 70% busy. Dividing by the
share of real time that viewers play did not cure that, and was dropped. A TLS crowd at a whole core still gets its site lowered. In a small run its handshakes took a third of the
edge's time, which is the likely reason.

### What the second look cost, on 400 seeds

A review played the same cases and the same model of a link with both controllers. CI plays seeds 1 to 40, and its allowances fit those: the first and the fourth to sixth rows exceed them here.

| Seeds with a stall | 45434a1 | 0145a2a | Allowed, before and after |
|---|---|---|---|
| `crowd-link` | 0 | 11, and 24 missed in all against 8 | 0 and 5%, with 5% of misses |
| `small-crowd-link` | 5 | 12 | New, 5% |
| `halve-site-link` | 12 | 18 | 2.5 and 5% |
| `halve-small-site` | 68 | 103 | 25 and 20% |
| `link-widens`, which begins as `crowd-link` | 0 | 11, and 73 missed in all against 44 | 0 and 5%, with 25 and 15% of misses |
| `ramp-link` | 0 | 1 | 0 |
| `cold-crowd-link`; `greedy-token` | 10; 1 | 7; 0 | 5%; 0 |

So three allowances were raised because the controller got worse. The repair of the model hides none of it: with the old queue, 6 and 53 of 200 stalled in the first and fourth rows. No change that was tried was a clear gain:

| Change | Result |
|---|---|
| A deeper, longer or quicker cut after loss | `crowd-link` still stalled in 5 to 7 of 200 |
| A rush from 110% of the demand, in which rising loss is believed | It stalled in none of 400, but 51 were lowered, against 4 |
| Empty the queue from 0.1 s | The second to fourth rows fell to 5, 12 and 70, and uneven sites rose from 0 to 8 |
| From 0.25 s | 6, 18 and 90, with uneven sites at 0. Worth trying on real processes |
| Twelve more, on 400 other seeds: believing rising loss, a rush from 120%, sending nothing after loss, pacing at the delivered rate during the look | `crowd-link` stalled in 7 to 15, against 12, and `halve-site-link` in 18 to 25, against 22. So noticing sooner is probably not the cure; trace the stalled viewers next |

**The share of 0.66.** An idle edge took 1.3 to 1.9% of a core. With 300 viewers it took 9 to 12%, and with 1,500 it took 49%, on a busy machine. So a sixth of the small edge's time is fixed, and
3% of the large one's. Viewers keep 0.60 of their time at 0.66, and 0.58 at full size; at 0.59 they kept 0.51. The small form is still much the milder. With the processor's limit and queue
both ignored, the full size had 8,140 stalls and the small form none, at either share. At 0.66 it failed because nobody was lowered, and at 0.59 it passed (one run each).
Nor has 0.66 cured it: 1 run of 24 had 8 stalls, with three other rehearsals on four cores. That site was lowered about 6 s after the cut.

### Small forms

Five small scenarios passed with their mechanism taken out, as 35 viewers cost less than an idle edge. `scenarios/small` now has forms that fill a quota, or have more stopped readers than
viewers. With the processor's limit, the receiver's time or the rule that a place is held by playing taken out, `overload-core`, both `overload-processor`, `share-slow-readers` and `share-masters` failed.
`halve-site-spinner` has none: to overload an edge it needs thousands of viewers, or a number of spinning threads that depends on the machine.

### Full size

Three runs each, on virtual machines of 8 cores.

| Scenarios | Stalls |
|---|---|
| The four `halve-` links and processors, `halve-site-spinner`, `overload-core`, `overload-link-tls`, the three `share-`, both `pool-`, `overload-processor-routers` | None |
| `lowering` | 0, 1 and 1 of 50,000 |
| `overload-processor` | 158, 505 and 546. On one other machine 258, against 243 for 919eca0 |
| `overload-link` | Void, with the audience over a second late and 7,000 to 132,000 stalls. At a tenth of the size none, as for 919eca0 |

**A fixed fleet.** Five edges with `max_viewers = 600`, full size over TLS, 55 joins a second, the busiest edge asked three times the mean. In three runs each, 919eca0 first refused between 872 and
901 viewers, and the new code at 2,545: 2.8 times as many, with no stall. Where whole cores are the limit it was not measured again; see [redirects](redirects.md).
