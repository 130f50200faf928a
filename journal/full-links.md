# A full link above the edges

**The problem.** With the shields' links halved under 1,400 viewers, 2,978 stalled, segments came up to 30 s late, and nobody was lowered.
In a larger run one segment cost seven origin fetches. A ceiling touches only segments that are not yet committed. So however soon it comes,
one round at full size must pass the narrow link within the 4 s that a player has in hand, and there is nothing to waste.

The figures are from `shield-links` and `site-uplink` at 10% of the bytes, with five side channels, on a machine with a load average of 20 to 80.
The shields' links were capped at half of what each had sent in the 4 s before, and the uplink at 59%, which is half of a link that was 85%
used. The capped link is a FIFO of 256 KiB, over a second at these rates. Each row adds to the one before.

| Design | Shields' links: slowest probe; stalls | Uplink: slowest probe; stalls |
|---|---|---|
| None | 30 s; 2,978 | |
| Late fills lower the site. Hedges take other pieces of a segment, each fill sizing its own | 30 s; 1,424 to 1,719 | 30 s; 730, 752 |
| Members keep a relay that is stale but hears a shield. Smaller pieces | The whole fault; 201 to 429 of 400 viewers | The whole fault; 389, 399 of 600 |
| One window for all of a cache's fills | The whole fault; 108 to 312 | 4.5, 5.4 s; 3, 21 |
| No second copies while congested. The third shield asks an origin | 5.0 to 7.8 s; 30 to 202 | 5.3 s; 21 |
| An overdue piece stays in the window until a later one overtakes it | 4.7, 6.1 s; 9, 61 | 4.1, 4.4 s; 0, 1 |
| No fourth shield | 3.4 to 4.1 s; 0 | |
| **The round that was caught goes first** | 3.9 to 9.1 s; 0, 0, 21, 136. With equal links: 3.6, 3.7 s; 0 | 3.5, 3.8 s; 0 |

## Wrong guesses

I expected lowering and fewer duplicates to be enough. The site was lowered within a second, and nothing changed. The link's counters showed
why: its queue was full, and it carried about half of its rate in useful bytes. Connections that knew a round trip of 50 µs timed out after
200 ms and sent everything again, several times, and polls waited behind that. So the queue must never get long, also in the first
100 ms, before anything is known. That is why the window is always on, and starts small with each burst.

Small pieces for each fill did not do it. Thirty fills with 4 to 12 KB each fill the queue as well.

With cells, the second keeper's copies are half of what the shields send, and so took the whole halved link. A third shield that was asked
as a hedge copied the segment over the very links that were full, and a fourth did so too.

## Options not built

| Option | Why not |
|---|---|
| The shield paces its replies by their acknowledgements | It cannot see a site's uplink, which 40 shields share, and a hedge would still have to drop a connection. |
| A socket buffer or a pacing rate for each connection | No order among the fills, and no bound on their sum. |
| A window only once congestion is known | It is known after 300 to 500 ms, and by then the queue holds over a second. |

Pieces cost a near shield a few more requests for a large segment. A far one is asked for what 500 Mbit/s holds in a round trip, so at 80 ms it is
still one request.

## The origins' bound

A shield stepped in for those above it when they had been silent for 1.5 s, and behind a full link all are. Fills now say that their sender is
congested. A shield that has heard so takes silence for slowness, and gives an origin its full patience. Only the top three then ask the origins. Before
that, one run in two of 12 shields with one killed reached five fetches, and afterwards three runs reached at most four.

## What cannot be done

A round of 2 s on a link with a share s of its bitrate takes 2 s / s. At exactly one half that is the whole 4 s, before polls and the next
round, so promise 4 cannot hold. The limit seen is about 59%.

A shield may send only what it has checked whole, and at most four may fetch from the origins. So a segment cannot use more than four links without
first crossing them. With four cells on 12 shields, each capped at half of the mean, the top rendition needs over 5 s on its three links while others
idle. Such runs had 509 to 879 stalls among 800 viewers, and the top renditions of the caught round came only after the repair. Nobody got a wrong answer.
Halving each link from its own last 4 s is harsher still with cells: a shield that happened to own no large segment is left less than its polls need.

## Narrow but enough

At first any live fill that took 800 ms on congested links was late. An uplink with 150% of the bitrate needs 1.3 s for a round, and was lowered for
nothing. A relay now works out when the round will be complete, and is late only beyond 2 s. It sees only its own share of the link, which grows once
the other relay is done. So it errs towards lowering: one of two such runs was still lowered, and neither had a stall.

## A longer path is not a queue

The window took any delay above a shield's quickest transfer for a queue, and that quickest is remembered for up to a minute. So a path that became longer closed the
window, with bandwidth to spare. Now a delay that the polls meet while the cache fetches nothing is the window's baseline. A cache that is never idle takes its
quickest poll of the last 3 to 6 s.

| Added to the round trip | A round at full size, before | After |
|---|---|---|
| 120 ms, in virtual time | 3.5 to 6.3 s | 0.4 to 1.3 s |
| 200 ms | 4.9 to 9.5 s | 0.6 to 1.7 s |
| 400 ms | 3.5 to 13.8 s | 1.3 to 3.0 s |
| 150 ms, on real processes, one run each: longest wait; bitrate | 3.9 s; 61% | 1.2 s; 86% |

The verdict "congested" keeps the old baseline, or a queue made by other cells could hide a full link. So such a site may still be lowered for a while. I rejected
looking for a delay that stays level: a steady window on a full link gives one too. Shields poll no shields, so their copies do not gain from this. The rehearsal
delays bytes in a proxy, so TCP's slow start on a long path is untested.

## Two more faults

- With full links and one slow origin, three shields made five fetches in virtual time: two, one and two. The third now asks a second origin only when it reaches neither keeper.
- After a wrong checksum the first shield that had given a piece was dropped. That could be the honest one on every try. Now only a sole source is dropped, and
  several are each asked for the whole.

## Present figures

The timeline goes first, then what players wait for (the segments already listed, and then low renditions before high), then prefetches, then rewinds.
All runs were on one busy machine.

| Fault, at 10% of the bytes with five side channels | Stalls | Slowest publish to edge |
|---|---|---|
| An uplink that was 85% used is halved, in two runs | 0 | 3.5, 3.8 s |
| Four shields' links get half of their mean load, in four runs | 0, 0, 0, 3 | 3.6 to 4.5 s |
| The shields get half of the processor time that they used | 0 | 1.5 s |
| `shield-links`, at 60% of the mean load, in two runs after the changes above | 0 | 3.4 s |
| `site-uplink`, likewise, in one run | 0 | 2.6 s |
| At full size on three edges, an uplink with 150% of the channel's bitrate. It was still lowered, to 84% of the bitrate over the run | 0 | 1.0 s |
