# Estimating a narrowed link

**The problem.** [The redesign](overload-redesign.md) stalled more than 0.2.0 when small edges lost half of their links, and in a slow ramp and a cold crowd on a link of unknown speed.

Options were compared in `simulate_overload`, on seeds from 800001. Printing each stalled viewer's last requests, beside the model's true queue, showed four causes.

| Cause | Change | Runs with a stall |
|---|---|---|
| | *Seven small edges halved, of 300. Each change by itself* | *27* |
| A delivery of 1 s counted as late only after 1.35 s, so a small edge needed 2 s to see a queue | It is late as soon as its rest cannot arrive in time at the usual speed | 17, and the ceiling came after 0.6 s, not 1.0 |
| Nearly all who stalled had the top rendition, and had never waited for the pacer. A queue of 0.3 s was tolerated, which shares the link by connection, and they need twice the mean | Drain from 0.15 s of overdue bytes, not 0.4 s | 16. Twice as fast too, 8 |
| An edge took its second look even after its site had been lowered | It then believes a queue at once | 18 |
| | *All three* | *2* |
| What is usual was learnt over 4 s, so a queue that grew slowly became usual | Over 20 s | A slow ramp, of 100: from 3 to 0 (tried with 30 s) |

**The estimate itself was the fifth.** Six rules each moved it a little. In the runs in which hundreds stalled, it stayed at 1.5 to 2 times the truth for seconds, while the acknowledged rate showed the truth all along.
It is now BBR's rule: the highest rate since the congestion began. A link that is halved twice stalled 646 viewers in 11 runs of 300 before that, and 4 in 3 runs of 200 after.

| Tried and dropped | Result |
|---|---|
| Cutting the estimate by up to 15% at each new loss, as CUBIC does | Losses are reported up to 0.8 s late, so it followed the pace down to 0.67 of the truth: 350 stalls in 2 runs of 300 |
| The highest rate of only the last 1 s | 345 stalls in 6 runs of 200, against 4 in 3 |
| Windows that grow when deliveries are few | Pacing makes them few, so the window never filled, and its mean followed the pace down |
| Draining harder on large edges that lose no packets too | All paths 300 ms longer: segments were held for over 1.5 s in 3 runs of 120, against none |
| No second look on a link that has lost packets in the last minute | No fewer stalls when it is halved again, and a slow provider stalled the others in 7 runs of 400, against none |
| Measuring afresh at the first lag | 802 stalls in 13 runs of 400, against 264 in 12 |
| A first ceiling that leaves no room for catching up | 62% of the bits, not 60%, but 2 halvings of 200 stalled, against none |
| Stronger probes (1.7), or probing on after each success | A link that widens refused somebody as often |
| Asking for a ceiling from a lag of 0.12 s, not 0.25 s | It came 0.02 to 0.06 s sooner |

**A link that is halved twice** still showed both errors of the estimate. Each row adds to the one before.

| Of 400 runs | With a stall | Viewers stalled |
|---|---|---|
| The redesign | 10 | 45 |
| The highest rate of the last 3 s | 9 | 440 |
| Of the last 2 s | 8 | 260 |
| While no delivery is late, the pace rises the faster the longer the lag | 4 | 8 |

Two more rules then went. One corrected the estimate after 3 s of lag: without it and the room for catching up, a slow ramp was lowered in 6 runs of 200, not 19. The other kept a lowered site under 88% of its capacity, and not 95%.
It left 2 sites of 100 lowered for good, and one whose link returns now gets 92% of its bits, not 83%.

**The whole sweep then found three faults.**

- A small segment is acknowledged all at once, so on a slow path it showed no progress and counted as late: 2 runs of 10 refused newcomers. Within its usual time, a delivery is now credited with 64 KB. That costs small edges 0.06 s.
- When a ceiling was lifted, the edge at once took the lowered cost for the full one, and paced below the demand. It now keeps the full cost for 8 s more.
- On small edges that lose no packets, the quicker rise took the pace to four times the capacity. It now applies only after loss.

Pacing a declared link at 80% after any loss did not help full edges whose queue is shorter than a segment: 5 runs of 250 stalled, against 2.

**Not built:** the round trip's growth as the signal. A viewer's own link queues too, and for a connection whose window is full, a queue at the edge only takes the place of that one.

## Why a ceiling takes longer than 0.4 s

Small edges now get theirs after 0.6 s, since seven witnesses are quicker than one. A single large edge needs 0.85 s. The report is not the cause: it leaves at once, and takes 0.15 s in the model.
A link that was 80% full and is halved fills a queue of 100 ms in 0.17 s. A lone loss is repeated, and so seen, 0.2 s later. Measuring the new rate takes 0.25 s. That is 0.77 s with the report.
Before the first loss, it cannot be told from a passing delay, and believing those [lowered 185 sites of 200](controller.md#a-second-look).

## Results

On seeds from 10001, two of which were traced, and before the changes from "halved twice" on. The other columns are from the earlier records.

| Runs with a stall | 0.2.0 | The redesign | Now |
|---|---|---|---|
| Seven small edges halved | 2.7% | 6% | 2 of 600 |
| One large edge halved | 0.1% | 1% | 2 of 600 |
| The same, with separate audio | 1% | | 0 of 600 |

In both runs of the second row the link was halved during a probe, whose pause had already cost the viewers half a second.

## What it cost

`lose-edge-link` lowers its site more often, and the long sweep fails with one stall each in `rated-stay-full-site` 40 and `halve-uneven-site` 119.
All three begin with 9a9fef39, which brought the highest rate and the first table's changes. Of 200 runs from seed 10001, 61 were lowered before it, 114 with it, and 103 now.

Eleven of its parts were then undone, one at a time, on 100 runs of which 52 are lowered. No one part is the cause. Learning what is usual over 4 s again left 36.
Not taking loss with a lag for a shortage left 37, but 4 runs stalled, not 1. Probing 8 s after congestion, not 2 s, left 40, as did the old estimate. Seeing lateness only when the time has run out left 43.

| 300 runs each, from seed 20001 | `lose-edge-link` lowered | Stalled | `ramp-link` lowered | Stalled | `delay-most` lowered | Stalled |
|---|---|---|---|---|---|---|
| Before 9a9fef39 | 103 | 1 | 30 | 1 | 93 | 3 |
| Now | 134 | 6 | 17 | 0 | 30 | 1 |
| Learning over 4 s | 119 | 4 | 18 | 1 | 30 | 1 |
| Probing after 8 s | 128 | 4 | 15 | 0 | 30 | 3 |
| Both | 100 | 1 | 18 | 1 | 30 | 1 |

**Both together win it back, and are the thing to try next.** They were not kept, because a viewer then stalls in seed 9 of `delay-most` and of `delay-most-plays-on`.
That stall has not been explained: the site is not lowered, and the edge has wanted to move nobody for the last 8 s or more. Either change alone wins back half at most.

**The two stalls show no clear change of rate.**

- `rated-stay-full-site` stalled in 3 of 120 runs from seed 10101 before, and does in 5 now. Seed 40 stalls just as a rush has filled an edge from 75 viewers to 105.
  Either change above makes that seed pass, but by chance: with both, 4 of the 120 stall.
- `halve-uneven-site` stalls in none of 400 runs from seed 20001, before or now. Of the eleven, only the old estimate saves seed 119, with 0.3 s of buffer left.

## The model's TCP was wrong

**Wrong guess:** that the estimate caused these stalls. Undoing its parts only drew other lots. Printing each stalled viewer's last requests, with every drop, took minutes.

Every stall printed for `lose-edge-link`, and that of seed 40, was alike: the top rendition at 1/100 size, and a queue of 20 to 32 ms, which is about one such segment. Most came before any edge was lost.
The model dropped the segment whole, and sent it again whole. That fits only into an empty queue, so timeouts of 0.2, 0.4, 0.8 and 1.6 s followed each other. Real TCP resumes with one packet.

To be sure, the same link was built from three network namespaces and `tbf`: 6.5 Mbit/s, 108 viewers who fill 72% of it, no offloading, no added delay and no overload control. It ran for 120 s each with BBR and Reno, and queues of 20 and 27 ms.

| Segments of the top rendition | All | With a timeout | A second | A third | A fourth |
|---|---|---|---|---|---|
| Linux, as silences of 0.19, 0.6, 1.4 and 2 s | 3,840 | 162 | 3 | 0 | 0 |
| The old model, in seed 40 | 4,342 | 359 | 130 | 38 | 17 |
| After a timeout, one packet must find room | 4,386 | 408 | 2 | 0 | 0 |
| **Two must** | 4,483 | 341 | 8 | 1 | 0 |

Two is the least that is no kinder than Linux. The burst still takes all of its time on the link.

| Runs with a stall | The old model | Now, from seed 10001 | Allowed before | Now |
|---|---|---|---|---|
| `lose-edge-link` | 6 of 300 | 0 of 600 | 2.5% | None |
| `rated-stay-full-site` | 5 of 200 | 0 of 300 | None of 40 | None of 200 |
| `stay-full-site` | 1 of 200 | 0 of 600 | 3% | None |

| Tried and dropped | Result |
|---|---|
| Keeping the model, and letting the pacer send in slices of 10 ms | The first two rows fell to 2 and 2, as TCP's own repeats are beyond any pacer. But a sliced delivery looks late, so `halve-uneven-site` stalled in 29 runs of 1,000 |
| Modelling the whole slow start after a timeout | One lost packet costs this model a timeout whenever its window is one burst, and now six round trips more. `delay-most` stalled in 18 runs of 40 on a link with room |

0.4.0 was released with the old model, and with [slices](bugs/rated-full-edges-stall.md) of 15 ms. The model was put right for 0.5.0, when a change to [the loss that counts](bugs/crowded-homes-look-like-a-full-link.md)
drew new lots: in seed 8 of `link-returns`, one segment of 20 KB was dropped whole eight times running. Nine cases then got smaller allowances or more seeds. With short queues, 1 run of 600 now has a stall, against 7 of 200.

## Seed 119 of `halve-uneven-site`

The edge has 12 viewers, six of them on the two highest renditions, and its link falls to 65% of what they need. Two rounds of segments are beyond the ceiling's reach.
Their segments alone need 5.7 s of the link, and the last viewer's buffer lasts 6.4 s. The link is known within 0.9 s, but while segments wait the pace climbs to 1.3 times the link, to try the limit.
So the queue moves to the link, which knows no deadlines. Four lowered segments with 1.6 s to spare pass the last viewer's, which comes 60 ms late.

| Runs with a stall | Seed 119 | `halve-uneven-site`, 6,000 fresh seeds | `halve-small-site`, 6,000 | `halve-twice-link`, 600 |
|---|---|---|---|---|
| As it is | Stalls | 1 | 22 | 6 |
| No pace above the measured rate while the link queues 0.4 s | 0.2 s to spare | 1 | 17 | 7 |

That rule was not kept: it mends this seed, but changes no rate by more than chance. Never pacing above the measured rate also mends it, and leaves no case of the usual sweep worse than its record.
But by reading, an edge whose viewers need more than a wrong estimate could then not correct it. That was not tried on real links.
