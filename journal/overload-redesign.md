# Overload control, redesigned

**The problem.** An edge refused newcomers with its core a third idle, so it admitted 0.58 to 0.74 of what nginx carried, though a viewer cost it less. A fresh edge refused up to a fifth of its first
360 viewers, since it trusted its link with only 60 viewers' load more than it had carried. Any overload held the site at its lowest rendition for 20 s. [The controller](controller.md) had to be both quick and certain about a link
whose speed it guessed, and had grown a rule for each case in which it was not.

Options were compared in `simulate_overload` on seeds from 500001 and 600001, 20 to 200 a case. The usual seeds, from 1, then showed more faults, which were traced and mended. So the results come from a fourth block, from 10001.

## The design

| | 0.2.0 | Now |
|---|---|---|
| The link's capacity | Guessed | `link_rate` or the card's speed, until it proves narrower |
| Signal | Votes, claims, piles and gates | Lag: what is owed, over the rate at which it is served. For the link that is bytes, and for the processor work |
| Pace on a narrow link | About a dozen rules | CUBIC's curve around the measured capacity, less the bytes that are overdue |
| Reserve | 30% | One edge's viewers and their handshakes, from 30% to 50% |
| A rush of newcomers | Refused after 1 s | Admitted after 1 s, unless something lags |
| A cut | To the lowest rendition, then up by trial | Deep until the buffers are full, then to the rendition that the edges say fits |

## The link

The first version failed badly: a halved link stalled somebody in 12 runs of 20, and a crowd in 15. The table sums the runs with a stall in seven such cases, of 168. Each row adds to the one before.

| Change | Runs with a stall |
|---|---|
| The pace is cut by the overdue bytes, of deliveries that are late for their own connection | 89 |
| Twice as deep a cut, and lowering from a lag of 0.4 s where the shortfall is small | 47 |
| Overdue bytes are all that are unacknowledged, less what the paths usually hold. The first ceiling goes deeper than the loss | 37 |
| A short queue is believed if the capacity that it shows carries everybody. Newcomers wait while there is a queue | 13 |
| Three late deliveries in a row raise an alarm, not five | 6 |
| *The third row, but told the true capacity within 0.35 s* | *2* |

**Wrong guesses.**

- That one signal is enough. Lag says how bad things are, but not whose fault it is: a slow provider, a longer path and a narrow link all raise it. Loss and the share of late deliveries still have to tell them apart.
  What made the rules few was to ask for proof in proportion to the harm of a mistake. A capacity that is too low but carries everybody only delays newcomers, so it is believed at once.
- That a connection's own history shows what is late. A newcomer's history was made on the full link, so in a crowd most of the queue went unseen.
- That the cut should be just what is needed. Going straight to the rung that fits stalled 13 halvings of 24, against 3 for the lowest. The debt of the caught round has to be paid back first.
- That the acknowledged rate during loss is the capacity. On real processes with 17 viewers an edge, each segment by itself overflowed the link's queue, though the link was idle half of the time. The estimate fell to half of the truth, and
  7 runs of 7 stalled. Measured over the time with bytes under way, and with no pause while none are, 0 of 4 did. The simulator had not shown it.

**Pacing a link that drops nothing** stalled 22 runs of 200 in which all paths grew 300 ms longer. After a raise of the ceiling, such paths take a second to fill, which looks like a narrow link. Now only small edges pace such a link
below the demand, and none of 80 stalled.

What a machine's own queue drops never counts as retransmitted, so a local shaper used to look like a delay. The kernel does count it as sent again, and the edge now reads that.

| Tried and dropped | Result |
|---|---|
| Deadlines brought forward by each connection's usual transfer time | 12 runs of 400 with a stall, against 13. Twice that, 21 |
| A second look of 0.4 s, not 0.7, for lateness without loss | The ceiling came 0.05 s sooner, and a longer path lowered 7 sites of 24, not 2 |
| One lost packet beside a queue as proof | 0.07 s sooner, but calm edges were lowered in 1 run of 50, and a flood of slow clients stalled 4 |
| Lowering at the first pile of bytes, on a link known to be nearly full | 2 runs of 100 with a stall, against 3 |
| Refusing newcomers for a queue alone | Slow readers got 7 runs of 50 refused, and small crowds were no better |

## The processor

Its capacity is still the work done over the time that took. Its lag is new: the work that its viewers needed while it was busy, less the work that it did. That replaced two sets of rules, for slow and for sudden shortages.

**Sending by deadline for the processor lost again,** though this time the pace rose unless the loop was plainly swamped. At 85% a halving stalled 16 runs of 40, against 12 of 60 without, and about ten times as many viewers.
A loop that serves in turns is never idle, and a paced one is.

**A hung edge stalled viewers through moves,** and not mainly through handshakes as we had thought. Edges that were 93% full offered each other room up to 95%, and a small edge was credited with 200 places whatever it measured.
With room only up to 85%, and that floor only under 100 viewers, stalls fell from 18 runs of 100 to 3 of 80 on processors, and from 6 of 100 to none of 80 on links.

## Results

Runs of 200, with newcomers still given 70%. Those of 0.2.0 are scaled from its record, of 200 to 1,000 runs.

| Case | 0.2.0 | Now |
|---|---|---|
| 360 viewers come to a fresh, idle edge: refused | Not played | 0 |
| A crowd on a declared link: stalled | No such setting | 0 |
| Four small edges stay full, on unknown links: stalled | 11 | 3 |
| One of seven edges hangs, with processors as the limit: stalled | 17 | 6 |
| Guests who cannot be lowered: stalled | 14 | 0 |
| 30% have a slow provider: lowered | 143 | 5 |
| Half have: the others stalled | 25 | 0 |
| All paths grow longer: lowered | 42 | 7 |
| **Worse:** an unknown link that is 80% full is halved: stalled | 0.2 | 2 |
| **Worse:** the same, with 20 to 60 viewers an edge | 5, with 21 viewers | 12, with 19 viewers |
| **Worse:** a crowd on an empty edge with an unknown link: too few play, or one stalls | 2 | 11 |

The three that are worse have not been traced. **Two aims were missed.**

- *A ceiling 0.4 s after a link is halved.* The median is 0.9 s, of which the model's report takes 0.15 s. Where the link's queue is under 50 ms the edge asks within 0.3 to 0.6 s. A deeper queue drops nothing at first, and looks like a passing delay.
- *65% of the bits.* A halved link that was 70% full delivers 66% over the run, and one that was 80% full 60%, against 46%. The latter carries 62% of the demand, and the ladder offers 39% or 64%, so a ceiling for the whole site can do little better.

On real processes, at the scenarios' small sizes on a very busy machine, halved links kept 59% of the bits and halved processors 63%, with no stall in one run each.

## What 85% would cost

Runs with a stall when a single edge, filled to its share, loses half of its capacity. The last two columns are from just before the last few changes.

| Share | 70% | 80% | 85% |
|---|---|---|---|
| A declared link | 0 of 200 | 0 of 140 | 13 of 140 |
| A processor | 0 of 40 | 0 of 40 | 10 of 60 |

So the model allows 80%. Its processor's cost is linear, and a real one's falls as it fills, so a real core may stand more. That has not been measured, and the share has not been raised yet.
