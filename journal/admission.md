# Admission by measured pressure

**The problem.** Demand steps to twice the capacity in a few seconds, and often nobody has configured a capacity. The edge must use
most of what it has, stall nobody, and refuse nobody when it is not really short.

Without admission (patched out), links that carry 5,000 viewers took all 10,000 who came, and there were 23,701 stalls although the
site was lowered to its lowest rendition. With it the same scenario had none. Runs are `tidewave rehearse` at 1/100 size on a shared
machine, one each.

## Counting viewers

| Option | Result |
|---|---|
| Connections | Reasoned only. Players use from less than one to several. |
| Sessions seen lately | Reasoned only. A hopper visits 28 edges in 7 s, so 2% of them would add half to the count. |
| **Sessions admitted here, or fetching segments here** | Chosen. With `max_viewers = 840` on 70 edges the audience stopped at 49,988, which is 85.0%. |

Fronts hand their sightings to one table once a tick, so a request takes no lock and a join takes one.

## Sensing the processor

I expected the lateness of a timer to show an overloaded loop. It showed nothing: under a quota of 15% of a core the timers were 50 ms
late while requests waited for seconds, nobody was refused, and there were 31,609 stalls. The server works in slices of 2 ms and lets
timers in between, so the queue is in the kernel and in its ready list. The edge now asks the kernel how old one request a tick is.

The share of a quota in use says little by itself. A throttled loop batches its work, and served four times the bytes for 0.15 of a
core that it had served for 0.11.

**Holding newcomers backfired.** They wait up to 750 ms for room, so that a spike refuses nobody. Under real overload the wait and the
listen queue together passed the player's 2 s, so it reconnected at once instead of hearing `Retry-After`. That storm kept itself
going: 250,304 reconnections on two edges, and in a larger run 734 stalls. Refusing at once above 95%, and spreading the retries over a
minute, left 547.

What remains: a refusal costs a connection. A crowd that connects faster than the edge can refuse fills the listen queue, where
viewers who must reconnect wait with it. `overload-processor` at full size shows this, and misses its goal: 95,000 came to 7 edges in
4 s, each could refuse about 2,100 a second, and there were 124 stalls among some 35,000 viewers. Hoppers, who keep opening connections,
are the likely victims: on a single edge, where they open none, nobody stalled. Three remedies were tried on that single edge.

| Option | Result |
|---|---|
| Accept 64 or 128 connections a round instead of 32 | 2,175 and 3,358 stalls instead of none: refusals took the time of connected viewers. |
| Pace joins once two ticks in a row are 30 ms late | The same 2,000 got in during the first second, in three runs. Dropped, as it could refuse a restarting audience. |
| A listen queue of 2,048 instead of 4,096 | 2,162 reconnections instead of 2,919, in one run each. Too little to tell. |
| Refuse straight after `accept`, by a look at the first bytes | Reasoned only. It would make refusals cheaper, but not with TLS. |

## The link and descriptors

A newcomer fetches three segments at once, so a rush fills a link long before its steady load would. The edge takes what the full link
delivers as its capacity, and paces joins to what is left. On 70 links that carried about 50,000 viewers, 47,220 played,
with 97% of their bitrate and no lowering. One viewer stalled, 2.3 s after the crowd came, so it was a newcomer with one segment in
hand. Its second was probably lost in the link's queue before the link was known to be full; an earlier run had one such stall too.
Pacing from the start of any rush might prevent it, at a cost to every restarting audience (reasoned only).

A loop that is behind cannot tell its own lateness from the link's, so its verdicts were thrown away. On a very busy machine 73,000
were then admitted to links for 50,000. Such verdicts now slow joins to 2% a second, and still neither pace nor lower anybody.

With `max_viewers = 900` on 70 edges and twice that demand, 52,696 played: 83.6%, with no stall and a segment wait p99.9 of 7 ms.

With 1,200 descriptors an edge, of which 900 are for connections, 52,626 viewers played on 70 edges: 83.5%, with no stall.
