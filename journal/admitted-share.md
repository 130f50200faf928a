# How much of a core to admit

**The problem.** An edge refused newcomers with its core a third idle. The aim was 85% of the capacity, with no more stalls. What limits the share is a single edge that is full and then loses half of its capacity.

## The benchmark hid part of the capacity

Its viewers fetched a random one of the three newest segments. By calculation 63% of those requests move a player on, and 26% repeat its last segment. The edge counts a viewer's cost by the second of media,
so each seemed to cost 1.41 times what it did. They now play in order, and the edge measures 475 KB/s for viewers who take 474.

## Sending by deadline

A full loop served its connections in turns, 512 KB at a time. So the top rendition needed six rounds for a playlist and a segment, and the lowest three. Nearly all who stalled had the top one.

| Runs with a stall, of 100 in `halve-full-processor` | At 80% | At 85% |
|---|---|---|
| In turns | 14 | 29 |
| A reply that has begun goes before further requests, and a full processor gets no trial raise | 7 | 24 |
| **Segments wait by deadline, and go whenever the loop runs short of ready connections.** No trial raise either | 2 | 9 |
| That, with deadlines brought forward by the segment's size | | 15 |
| Or by the connection's usual transfer time | 2 | 11 |

In the second row requests lay unread for 2 s, and players took the edge for dead. [Two earlier tries](overload-redesign.md#the-processor) at deadlines lost because they paced at a rate, which leaves the loop idle whenever the estimate is low.
The length of the ready queue needs no estimate. A rate remains only as a floor, so that a flood of other requests cannot starve the segments.

Where requests and not bytes are what costs, deadlines stalled 12 runs of 40, against none. Probably players that are behind save work by skipping reloads. Such edges still serve in turns.

## The first curve

Runs with a stall when one edge, filled to its share, loses half. Seeds from 800001. The edge ends about one point above its share.

| Share | 80% | 82% | 85% |
|---|---|---|---|
| A processor | 2 of 100, with 5 viewers in all | 11 of 150 | 9 of 100 |
| A declared link | 0 of 100 | 3 of 150 | 3 of 100 |

At 70% neither stalled in 60 runs. At 85% viewers of every rendition wait about 3.7 s of their 4, so no order of sending can help. Asking for the ceiling 0.13 s sooner took the 11 to 7.
That was dropped, as any hiccup of a shared machine would then lower its site.

**Links stay at 70%.** At 80%, seven full edges on declared links that lost one were lowered in 33 runs of 150, against 1. And where a segment is larger than the link's whole queue, full edges already stall in 1 to 3% of runs.

## Truer deadlines

To learn what order could still gain, the model first told the edge each player's true buffer and link. That more than halved the stalls, so the estimate was worth mending. It had two errors.
It began a player's buffer at its first request, though on a full edge the first segment can take seconds. And it ignored that a slow link needs its segment up to 1.3 s sooner.
Each error had partly hidden the other, which is why the transfer time alone had gained nothing.

| At 85%, of 300 runs from seed 800001 | With a stall | The least buffer in the tenth worst |
|---|---|---|
| Before | 32 | -0.46 s |
| Those who wait are not let go all at once when the queue's alarm ends. That had left requests unread for 2 s, and the worst run goes from -8.0 to -0.9 s | 35 | -0.42 s |
| That, and *told the true buffer* | 39 | -0.54 s |
| That, and *told the true buffer and link* | 15 | -0.10 s |
| That, and half the transfer time | 34 | -0.44 s |
| **That, the start's delay and 1.3 times the transfer time** | 23 | -0.19 s |

The transfer time is read from the socket whenever a segment must wait. Taken from the sampled deliveries, it was missing for many viewers of a large edge, whose worst run had -1.2 s and not -0.5.
The floor on the rate went from 70% of the capacity to 50%, and the ready queue from 20 to 40 ms, since the floor lets segments go before their turn. At 80% that left 1 run of 1,000 with a stall, against 5.
Links gained nothing from these deadlines, and keep the simpler ones.

| Tried with the true buffer and link, against its 15 | With a stall |
|---|---|
| A newcomer's first segment no longer waits behind all others | 20 and 28 |
| A rush may fill only 92% of the processor | 18 |
| Asking for the ceiling from a lag of 0.1 s, not 0.25. It comes after 0.45 s, not 0.56 | 9, but a core that is slow for a quarter of a second would lower its site |

**Wrong guess:** that the bad runs are those whose viewers ask in step. Their bunching was 0.1 to 0.2 s, as in the good ones. A run is bad if the loss comes just under a second before a segment is listed,
so that the ceiling misses it, while requests are costly and viewers have slow links. The loop is then never idle for 7 s, so only less demand can help.

## The curve now

`halve-full-processor`, 500 runs each from seed 820001.

| Share | 70% | 75% | 78% | **80%** | 82% | 85% | 90% |
|---|---|---|---|---|---|---|---|
| Runs with a stall | 0 | 0 | 0 | **1** | 7 | 30 | 86 |
| Viewers who stalled | 0 | 0 | 0 | **1** | 49 | 968 | 11,468 |
| The least buffer of all | 0.48 s | 0.24 s | 0.05 s | **-0.12 s** | -0.25 s | -0.53 s | -1.04 s |
| From the loss to the ceiling, median | 0.83 s | 0.70 s | 0.64 s | **0.62 s** | 0.58 s | 0.56 s | 0.51 s |

That one stall was a rise, so the processor now asks for a ceiling from a lag of 0.125 s after all. It does not under a quota that stops the loop, where that lowered 1 site of 1,000 which moves would have relieved.

| With that | **80%** | 82% | 85% |
|---|---|---|---|
| Runs with a stall | **0** | 2 | 20 |
| The least buffer of all | **0.03 s** | -0.12 s | -0.50 s |
| From the loss to the ceiling, median | **0.49 s** | 0.47 s | 0.45 s |

The price is false alarms. A full core at half speed for 0.2, 0.3, 0.4 and 0.5 s lowers its site in 0, 18, 38 and 54 runs of 60, against 0, 0, 0 and 36.
Measuring that showed an older fault. One pause was overlooked only if its tick took over 0.25 s, so a stop of 0.2 s lowered 45 full sites of 60, and one of 0.3 to 1 s none. The limit is now 0.125 s, and none of 40 is lowered by a stop of 0.05 to 0.3 s.

So newcomers get 80%. **The aims of 85% and 0.4 s were missed.**
Seven full edges now hold 76% and not 72%. When one of them hangs, 10 runs of 400 have a stall, against 13.

**Not built:** an edge that has just begun to lag could hold back its site's [release](bugs/halved-links-stall.md) for a moment. A false alarm would then cost only a late playlist.
Since 0.13 s was worth under two points, it would hardly reach 85%.

## A hung edge at 80%

When this work was redone on 0.5.0's code, one case of the sweep stalled more often: one of seven full edges hangs.
The flat 70% had hidden an error in the reserve. It gave the newcomers' handshakes all 2 s of their buffers, though their next segment needs a part of that.

| `lose-edge-processor`, 1,000 runs from seed 920001 | With a stall | Viewers who stalled | The site's use, median |
|---|---|---|---|
| 0.4.0 | 28 | 32 | 72% |
| Truer deadlines and the quicker ceiling, at 70% | 33 | 41 | 72% |
| At 80% | 36 | 56 | 76% |
| **At 80%, with 1.5 s for the handshakes** | 23 | 24 | 74% |
| At 80%, with 1 s | 8 | 9 | 70% |

With 1.5 s the site both holds more and stalls less than 0.4.0. Sites of three to five edges pay for it, with two or three points of their share. A lone edge pays nothing.
On 1,000 further runs from seed 950001, 39 had a stall with 0.4.0, and 31 with this.
All other cases were played on 100 fresh seeds, and those of processors on 200 more. None stalled measurably more often.

## The real core

On the benchmark's path, with BBR and TLS, on a machine at a load of 45 to 80. In one climb the edge found itself this busy:

| Viewers | 300 | 826 | 1,130 | 1,479 | 1,785 | 1,972 |
|---|---|---|---|---|---|---|
| Busy | 16% | 40% | 51% | 69% | 90% | Full |

**Wrong guess:** that batching makes a viewer much cheaper as the core fills, so that a real core could be given more than the model's. That holds below half load. Above it the cost is about linear.

With admission off it carried 1,702 and 1,680 viewers at full speed. At 80% it admitted 1,323 in one climb, and refused at 1,260 in another. At 85% it refused at 1,300.
The core's speed varied by a third from minute to minute, so those give no ratio. In six climbs, 9,528 ticks in all, the link was never taken for narrow, and no ceiling was asked for.

The estimate swung by a fifth within seconds, so near the limit it is now smoothed over 2 s. One busy half second also held it down for 20 s, a rule that now applies only to a loop that is being stopped.
It had hidden a fault: a lowered audience does so little work that it passed for a small one, and its edge filled to 99%.

## The real core at 80%

A spinning process halved a real core that had admitted 4,504 viewers on loopback. Nobody stalled, and the longest wait was 3.92 s of the 4. That was before the quicker ceiling. So the model's limit is the real one too.

Four more runs were on a machine at a load of about 100, which admitted only 790 to 2,700. One of them had 657 stalls. Its core had already slowed so much that waits reached 3.9 s before the spinner began,
as had that of the run beside it. Two such losses at once are beyond the reserve. The quicker ceiling has not been run at full size on a quiet machine.

On the path, on a busy machine, two climbs admitted 1,980 and 1,710 viewers, with the core 82% and 87% busy. Why did a share of 70% admit only 62% of what was carried?

| Cause | Worth |
|---|---|
| The benchmark's last good step is up to 5% below the refusal | 2.5% on average |
| A saturated core works in larger batches. In one forced climb the edge reckoned on 1,340 to 1,420 viewers while it had 1,050 to 1,200, and served 1,500 to 1,600 when full | About 10% |

**Wrong guess:** that the edge overrates its load, because of the benchmark's meter or of dips in the estimate. It read 4 to 10 points *less* than the meter, which itself reads 4 too many. Smoothing over 8 s only overfilled small edges in the model.
The gain from batches was not claimed. It shows only once the core is full, and here the same viewers' cost changed by a third within a minute, which would drown any estimate of it.

Cheaper bytes make lowering save less. With requests that cost 60 to 100 KB, not 15 to 60, 6 halvings of 300 stalled 9 viewers, before the quicker ceiling. Edges ten times as large stalled in none of 60.

## A sudden crowd

Half of a large edge's capacity, within a second, was partly refused in 24 runs of 40. Only 700 newcomers can be held, and the rest were refused, though those who wait are admitted after 1 s anyway. They now are at once.
A fresh edge also took the bytes that its newcomers' paths hold for a queue. Ignoring the queue let a small edge fill to 217%, so it now counts from 0.75 s, not 0.25 s. None of 200 runs refuses anybody.
