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

## One fetcher, and no waste

All of the above still stalled viewers at one half. With each of four shields' links capped at half of what it had sent, they carried 370 KB/s together, which is a round in
1.4 s, and the round took over 4 s. So this was waste and not arithmetic. A log of every piece showed where it went. These are runs of 24 s with 700 viewers, at 10% of the bytes.

| Change, each added to the last | Slowest publish to edge | Runs with a stall |
|---|---|---|
| None (45434a1) | 3.5 to 9.9 s | 7 of 12 |
| The first relay fetches everything. The oldest round goes first. Shields that find the links full ask an origin, not each other | 3.0 to 5.3 s | 1 of 4 |
| A stale relay that is still fetching does not call itself cut off. Polls leave a slow shield | 3.1 to 5.7 s | 4 of 8 |
| The second relay does not go on to a fourth shield, which had copied the top rendition over the full links | 3.4 to 3.8 s | 0 of 8 |
| The second keeper's copy starts one poll later, and the second relay holds back when its polls queue | 2.4 to 4.1 s | 1 of 8 |
| A fetch keeps its turn at a shield between two pieces | 2.5 to 3.1 s | 0 of 5 |
| One queueing poll holds the second relay back only until the first is late | 2.6 to 4.6 s | 4 of 16 were over 4 s |
| **Each link earns the size of its own pieces** | 2.6 to 3.9 s | None of 8 was over 4 s |

The order had been weaker than it looked. A fetch has one piece open at a shield, so while it was busy any other took the free room, and the two shared the link
evenly. Ordering by size also starved an older, larger segment for as long as the link stayed full. What is above the site's ceiling now waits altogether.

The step back in the last row but one was needed. In simulation a first relay could reach only one shield, which trickled. It reported a full link, the second
relay's poll of that shield agreed, and nobody fetched.

I also built a second keeper that fetched 1 KB at once and the rest a second later. It helped, but a keeper that then trickled was noticed 290 ms too late, and a shorter
patience would have cost origin fetches on a healthy fleet. A delay of one poll slowed a [spread](hot-segment.md) by 150 ms, so a spread has none.

## What cannot be done

A round of 2 s on a link with a share s of its bitrate takes 2 s / s. At one half that is the whole 4 s of promise 4, with nothing for polls. An entry is listed
before anybody can know that the link has shrunk, since the link is idle between rounds and may shrink as one begins. Promise 3 then fixes the entry, and promise 1 its bytes. So no
design that lists first can hold at or under half of what one copy needs. Fetching less in good times does not help, as that shrinks the half too.
Shields' links can be halved because half of what they carry is second copies.
This bounds promise 4, for one copy. Stalls depend on what players have in hand. Several cells on one uplink take a copy each, so their miss at one half is this design's own.

The way out is to list an entry for a site only once its bytes have crossed. Any edge may serve any session, so the origins would have to commit that, for every site and
round. That is two more trips through the tree before every segment is listed, about 200 ms on the 120 ms of today, and a dead site would need a timeout. I rejected it without building it:
an uplink that meets the 1 s guard has at least twice the bitrate, so halving it lowers nobody or only just, and the bound needs a fall to a quarter.

Below the bound the product fails safely: the caught round comes late, nobody gets a wrong answer, and the next round is lowered.

A shield may send only what it has checked whole, and at most four may fetch from the origins. So a segment cannot use more than four links without
first crossing them. With four cells on 12 shields, each capped at half of the mean, the top rendition needs over 5 s on its three links while others
idle. Such runs had 509 to 879 stalls among 800 viewers, and were not repeated after the changes above.

## Narrow but enough

At first any live fill that took 800 ms on congested links was late. An uplink with 150% of the bitrate needs 1.3 s for a round, and was lowered for
nothing. A relay now works out when the round will be complete, and is late only beyond 2 s. With two fetchers each saw half of the link, and most
such sites were still lowered. One fetcher sees all of it.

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

The verdict "congested" keeps the old baseline, or a queue made by other cells could hide a full link. But a fill is not called late
before 2 s while the window is still growing. I rejected
looking for a delay that stays level: a steady window on a full link gives one too. Shields poll no shields, so their copies do not gain from this. The rehearsal
delays bytes in a proxy, so TCP's slow start on a long path is untested.

## Two more faults

- With full links and one slow origin, three shields made five fetches in virtual time: two, one and two. The third now asks a second origin only when it reaches neither keeper.
- After a wrong checksum the first shield that had given a piece was dropped. That could be the honest one on every try. Now only a sole source is dropped, and
  several are each asked for the whole.

## Present figures

At 10% of the bytes with five side channels, several runs at a time on five cores.

| Fault | Stalls | Slowest publish to edge |
|---|---|---|
| `shield-links`: each link is halved, in seven runs | 0 | 2.7 to 3.3 s |
| `site-uplink`: it gets 55% of its use, in two runs | 0 | 3.5 s |
| `shield-processors`, in one run | 0 | 1.6 s |
| One cell's uplink gets 50% of its use, in two short runs | 0 | 3.9, 4.003 s |
| Three cells share an uplink that gets 50%, in one short run | 13 of 700 | 4.7 s |
| It gets 125% or 150%, in four short runs. Nobody was lowered | 0 | 1.1 to 1.5 s |
| The round trip grows by 150 ms or 300 ms, in three short runs. Nobody was lowered | 0 | 0.9 to 2.0 s |

In the three scenarios a segment cost three origin fetches at most, and from a second after the repair none took over 170 ms to the last edge. In four runs of `shield-links` the shields' sockets rose once, by
12 to 23%, and about 30 to 50 were opened in all. Some of those go to the origins.

## A backlog above the ceiling

[The outside check](outside-check.md) caps an uplink at 65% at full size, while its probes go on asking for every rendition. Three of its seeds missed the 4 s.
In seed 224 the lowest rendition came up to 4 s over, and 3 to 23 viewers stalled. The first guess was a second relay that had lost the first for a moment. In fact
the first had handed its role on. A test in virtual time, with a backlog that grows for 28 s, showed three faults, one after the other:

| Fault | Remedy |
|---|---|
| The backlog counted towards the 16 s by which a relay finds its own link too narrow. Three edges then fetched over the one uplink, until 5 s after the repair | Only what does not go last counts |
| The window's floor, a sixteenth of the demand, grew with the backlog. A lowered segment took up to 2 s where the link needs 0.8 s | The same |
| A moment without a queue sent every member to the shields for the whole backlog | What goes last is left to a relay for as long as that answers |

Seeds 220, 224 and 248 then missed no deadline, in four runs each, the last two with all three remedies. In seven of the twelve the machine was too busy for a verdict. In one of those two viewers
stalled, for up to 2.2 s: a segment that was under way as the link shrank took 8.6 s, and later ones passed it. **Open:** I did not find why. The check excuses higher renditions
from the 4 s within 5 s of a ceiling, so only stalls judge the round that was caught.

The small `shield-links` leaves 80%, which is more than one copy needs. It passed twice with lowering switched off, as it did with its earlier fixed rate, and failed twice
without the window. The small `shield-processors` also passes without lowering. The small `site-uplink` does not: it stalled 172 and 173 of 350 viewers.
