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

## The curve

Runs with a stall when one edge, filled to its share, loses half. Seeds from 800001. The edge ends about one point above its share.

| Share | 80% | 82% | 85% |
|---|---|---|---|
| A processor | 2 of 100, with 5 viewers in all | 11 of 150 | 9 of 100 |
| A declared link | 0 of 100 | 3 of 150 | 3 of 100 |

At 70% neither stalled in 60 runs. At 85% viewers of every rendition wait about 3.7 s of their 4, so no order of sending can help. Asking for the ceiling 0.13 s sooner took the 11 to 7.
That was dropped, as any hiccup of a shared machine would then lower its site.

**Links stay at 70%.** At 80%, seven full edges on declared links that lost one were lowered in 33 runs of 150, against 1. And where a segment is larger than the link's whole queue, full edges already stall in 1 to 3% of runs.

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

## A sudden crowd

Half of a large edge's capacity, within a second, was partly refused in 24 runs of 40. Only 700 newcomers can be held, and the rest were refused, though those who wait are admitted after 1 s anyway. They now are at once.
A fresh edge also took the bytes that its newcomers' paths hold for a queue. Ignoring the queue let a small edge fill to 217%, so it now counts from 0.75 s, not 0.25 s. None of 200 runs refuses anybody.
