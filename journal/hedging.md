# When a fetch is slow

**The problem.** A shield that is stopped 900 ms of every second passes health checks, and an edge meets it too seldom
for statistics. The deadline must catch it in tens of milliseconds on one machine, and must not fire at 80 ms of
distance or on a link that a 2 MB burst has filled. Nobody should have to tune it.

## What hedging buys

`slow-shield` at 8,000 viewers, 30 edges and 8 shields, beside a copy whose patience is 10 s. Segment wait p99.9 inside
each fault, in two runs; other work overloaded the machine in part of the first. A third pair was void for that reason.

| Fault | Hedged | Not hedged |
|---|---|---|
| Stopped 900 ms a second | 32, 37 ms | 590, 623 ms |
| Trickling | 106, 16 ms | 13.0, 12.6 s |
| Dropping packets | 28, 16 ms | 1.2, 1.1 s |
| Cut off from 30% of the edges | 84, 7 ms | 1.2, 1.1 s |
| Stalls | 0, 0 | 3,157, 2,865 |

## What the deadline learns from

| Option | Result |
|---|---|
| Median time to a reply's head | The first version. Right for distance, blind to a full link: with 200 edges on 1 Gbit/s shields in the simulator, 11% of fills were hedged, which only added load (p99 985 ms). |
| A high quantile of whole fetches | Reasoned only. With few shields a slow one supplies many samples, so the deadline grows, the slow one wins more often, and it grows again. The median has the same flaw with two or three shields. |
| **Lower quartile of whole fetches, by size class** | Chosen. The same run: 0.3% hedged, p99 885 ms. |

A cache that has just started knows nothing, so on a narrow link its first burst or two are hedged in vain.

A trickle makes progress for ever, so silence is not enough. A request earns time with the share of the body that it has
delivered, up to four more deadlines. A timer that fires over 10 ms late shows that the cache itself was held up, and the
reply may be lying in its socket, so it is excused once.

Origins are the exception to "no statistics". A shield polls each one every 50 ms, so it knows a late one, and tries the
other holder first for 2 s.

## Two faults at once

`slow-both` waited 197 and 213 ms at p99.9, all of it in the first second. The second shield gave the stopped top shield 300 ms, and then
as much again to an origin that had stopped in the same instant, and so was not yet known to be late when the route was planned.

| Option | Result |
|---|---|
| Choose the origin when it is asked, not when the fetch begins | Reasoned only. It misses a trickling origin, whose polls pass. |
| **An origin gets what is left of the fetch's 300 ms, and 30 ms at least** | Chosen: 3 ms. The simulated test of every pair of faults now demands 100 ms, where it allowed 500. |

The long patience exists to keep a healthy tree at one origin fetch. Once it has run out there is a fault, and the bound is four.

## The budget

A flat 10% of fetches fails the very case it is for: with four shields, a slow one owns a quarter of the fetches. So a
hedge that wins is refunded. Working around a bad parent is then free, and when all are slow the first request wins, and
the budget drains. In `slow-shield` at full size 5,464 hedges won, of about 6,560 sent.
