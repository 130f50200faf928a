# Admission by measured pressure

This is the design of 919eca0. [One controller](controller.md) replaced it.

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

A session used to keep its place until it had been silent for 7 s, so a player that restarted counted twice, and a full edge refused
its own audience.

| Freeing a place sooner | Result |
|---|---|
| A shorter silence | Reasoned only. A blocking reload is silent for 6 s. |
| Whenever its connection closes | Reasoned only. Players that open a connection for each request, and all behind a proxy, would hardly count. |
| When a connection that carried only this session, more than once, closes or asks for a master | A player that opens a connection for each playlist and segment pair never counted, so `max_viewers` did not hold for such players. A unit test showed it. |
| **The same, but only once for a session, at the edge that admitted it** | Chosen. A wrong guess lasts until the session's next segment, and is not made again. |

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

What a crowd does to the listen queue is in [a crowd at a busy edge](crowd.md).

**Where to stop.** Under a quota that the edge cannot read, delay shows only at about 93% of what it can play. The first rule, growth of 1% a second
after a delay, both left a third of the capacity unused after a crowd and crept up to 100% in the end. Now an edge that has met its limit
admits freely, but closes for 2 s, a round of segments, at each smaller delay. Seven edges at 0.15 of a core play 76,000 to 80,000 in a slow ramp.

| Closes at | Viewers after 35 s of crowd | Publish to edge p99 |
|---|---|---|
| 1% growth instead | 54,000 | 1,540 ms |
| 60 ms, forgotten after 10 s | 78,300 | 1,245 ms |
| 40 ms, remembered for a minute | 54,100 | 623 ms |
| **60 ms, likewise** | 64,500 | 705 ms |
| 80 ms, likewise | 68,500 | 1,049 ms |

The first two rows also admitted more at the start of the crowd. A quota that the edge can read stops it at 85% of the processor time, but that
was only 6,700 of 11,000 viewers: a loop that gathers requests for 1 ms finds five of them, and pays mostly for waking. Gathering for longer,
in proportion to the quota, made it 8,800 in the next run, but side by side on busier cores the gain was a tenth: 7,450 against 6,790. The rest of the gap
stayed. A throttled loop works in far larger batches, and refusals count as processor time too.

So a used-up quota was made to refuse nobody, and only to bring the 60 ms rule into force. The crowd then reached 69,100 of 82,000 instead of 49,000.
That went too far (reasoned only): a quota of half a core never stops a loop for 60 ms, and batches save nothing on full-size segments. Both would have been
filled with no reserve, so both stop at 85% again.

**A slow ramp is the harder case.** With 1,000 more viewers a second, edges that could not read their quota went to 86,088, and waits grew until 8 viewers
stalled. A log of every tick showed timers 40 to 50 ms late from about 85% of the capacity, just under the 60 ms.

| Ten such stops in 2 s | Result |
|---|---|
| Close the edge | The ramp stopped near 73,000 and later crept to 78,700. But the crowd reached only 49,000 to 53,000. |
| **Bring the 60 ms rule into force** | Chosen. No stall in two ramps, which ended within 3% and 10% of edges that read their quota. |

Neither keeps 15%. The machine's speed drifted by a third within an hour, which blurs these comparisons, and three of eleven ramps on seven edges had
50,000 to 122,000 stalls, most likely because it fell under edges that were already full. One was on the chosen rule with a readable quota, and two on a trial that closed at 15 stops.

**Remembering the count.** Closing for 2 s at each delay admits again in every lull, and so creeps to the brim. Now the edge keeps the number of viewers
at which delay showed. To test the reserve, the quota falls by a tenth after a slow ramp. One run each; a crowd here is 120,000 in all.

| The count is taken | Ramp | Stalls | Viewers after a crowd |
|---|---|---|---|
| Never | 73,708 and 54,830 | 149,085 and 12,416 | 51,135 |
| At ten stops in 2 s | 51,990, beside the 73,708 | 0 | 41,911 |
| **At the first delay among such stops** | 46,238, beside the 54,830; and 51,768 | 0 and 0 | 49,869, beside the 51,135; 47,642; 32,051 |
| Likewise, but only while newcomers are under 3% of the viewers a second, not 10% | 56,425 | 6 | 53,234, beside the 47,642 |

I took stops for a sign of 85%, as the log above suggested. On idle cores they began far sooner: a ramp stopped at 38,000, with waits of 66 ms at p99.9.
The last row uses more after a crowd, whose retries bring the delay forward. But a ramp that meets the limit quickly is never calm again, and learns nothing.
The chosen rule errs towards refusing. Nothing sheds admitted viewers when it is requests that cost.

## The link and descriptors

A newcomer fetches three segments at once, so a rush fills a link long before its steady load would. The edge takes what the full link
delivers as its capacity, and paces joins to what is left. On 70 links that carried about 50,000 viewers, 47,220 played,
with 97% of their bitrate and no lowering. One viewer stalled, 2.3 s after the crowd came, so it was a newcomer with one segment in
hand. Its second was probably lost in the link's queue before the link was known to be full; an earlier run had one such stall too.
Pacing from the start of any rush might prevent it, at a cost to every restarting audience (reasoned only).

A loop that is behind cannot tell its own lateness from the link's, so its verdicts were thrown away. On a very busy machine 73,000
were then admitted to links for 50,000. Such verdicts now slow joins to 2% a second, and still neither pace nor lower anybody.

The runs with a configured capacity and with too few descriptors are in [the rehearsal's table](scenario-results.md).
