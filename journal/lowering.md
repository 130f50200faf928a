# Lowering viewers when a link is full

**The problem.** A site loses half of its bandwidth under a full audience, and nobody may stall. A ceiling touches only segments
that are not yet committed, so up to 2.4 s of full-size demand must still pass the narrow link, and the reference player has 4 s in
hand. It also leaves an edge that has sent nothing for 2 s.

The figures are from `tidewave rehearse` with 5,000 viewers on 7 edges at 1/100 size, one run each unless stated. `tc` caps each edge
at 59% of what it was sending, which is half of a link that was 85% used. Playlists do not shrink with the segments, so the segments
are left with about half of what they need.

## Noticing

| Signal | Result |
|---|---|
| Bytes or connections with a backlog | Reasoned only. Slow clients have one too, and so do healthy viewers on real links. |
| A configured link rate | Reasoned only. The case to survive is the rate changing. |
| A running estimate of the usual delivery time, from each verdict | Took an audience on mixed links for congestion, in a unit test: quick verdicts come first, so it overshot at the start. |
| 40% of sampled deliveries late | Took up to 0.7 s longer on the busiest edge. A drop-tail link delivers most segments at once and some very late. |
| **20% late, and six deviations above the usual share; the usual time is a median of recent batches** | Chosen. The first edge reports within a few hundred milliseconds, and an origin acts on it 25 to 60 ms later. |

## Surviving until the lower segments come

I expected quick lowering to be enough. It was not: the link dropped packets, TCP's timeouts doubled, viewers left for other edges
after 2 s of silence, and asked for the same bytes again.

| Design | Stalls | Segment wait p99.9 |
|---|---|---|
| Pacing, with no lowering | 10,642 | 5.4 s |
| Lowering, with no pacing | 331 | 5.6 s |
| Lowering, and a paced rate that rises until deliveries are late | 32; with a faster start, 108 and 196 | 3.3 to 5.1 s |
| **Lowering, and a window of bytes under way** | 0 in four runs | 2.3 to 2.6 s |

A rate overshoots, because lateness is known only 200 ms after the harm. A window is clocked by the link's own acknowledgements.
The rate version was never committed.

**A wrong diagnosis.** The window came first, and collapsed with 17,791 stalls. I blamed delayed acknowledgements and wrote the rate
version, which collapsed in the same way. The fault was in the measuring: a connection reports the unacknowledged bytes of all its
replies, and a viewer who is behind asks for the next segment at once, so the last one never seemed to arrive. `Delivery` now
subtracts what came later.

Three details each came from stalls in a run. A waiting reply sends its head after a second and then 32 bytes a second, so that its
player stays. Viewers who failed over go first, having lost 2 s already. And when pacing begins, replies go singly until one arrives
on time, which lets what was dropped get through.

**The limit.** With the cap at 50% of what the edge was sending, at the worst moment of the segment cycle, 50 of 5,000 viewers stalled.
The bytes already listed then need more than the player's 4 s.

## Few viewers on a link with a deep queue

At `--small` size an edge has about 25 viewers, and the capped link's queue holds over 3 s. The slowest probe took nearly all of the 4 s
that a new segment is allowed, and sometimes more. Each row adds to the one before; runs were made three or four at a time.

| Change | Slowest probe | Segment wait p99.9 |
|---|---|---|
| None (3 runs) | 3.3 to 3.8 s | 2.4 to 2.5 s |
| Every edge paces once its site is lowered (4) | 3.3 to 3.8 s | 2.6 to 2.8 s |
| Repeated reloads wait for news (4) | 3.1 to 3.8 s | 2.4 to 2.5 s |
| A rush that the link carried is forgotten; slower write-offs while nothing arrives; small replies of laggards go first (4) | 2.6 to 2.8 s | 1.1 s |
| **The usual size of a reply is known from the first few** (4) | 2.4 to 2.6 s | 1.0 to 1.1 s |

My first two guesses, edges that had not noticed and polling that ate the link, were small causes at best. A log of every reply showed
that the site was lowered up to 2.3 s after the cap, so that one more full segment was listed. The edges had noticed, but still excused
the congestion by a rush of joins that had ended seconds before. The pacer also wrote off replies that were stuck in the link's queue
and sent more after them. The three changes of the fourth row were not measured apart.

At full size, 50,000 viewers on 70 edges, the slack is still thin. On a quiet machine the fourth row had no stall, a longest wait of 2.7 s
and a slowest probe of 2.6 s. The fifth ran on a busy one, where the audience itself was up to 340 ms late during the cap, and had 36
stalls within one second, 4.4 s after the cap. Lowering came equally soon in both runs. I suspect the machine, but have not shown it.

## How far, and coming back

The first cut left 45% of the load, a ceiling of 1.6 Mbit/s. With the playlists that is about the whole halved link, so the backlog
would never clear (calculated). It now leaves 30%, which is 0.8 Mbit/s on the standard ladder.

An edge cannot see that a link has widened without using it, so a raise is a trial. A ceiling rises after 20 s of calm and then every
8 s, and a failed raise doubles the wait. With a 20 s fault, the ceiling fell once and rose in four steps, and was gone 52 s after the
cut. A link that stays narrow costs a failed raise, a few seconds one rung higher, four times in the first ten minutes (unit test).
Holding segments back for a moment and timing the burst could test a link unseen, but real viewers' own links would swamp the
measurement (reasoned only).

hls.js in Chromium, pinned to the top rendition beside 80 scripted viewers on a real ffmpeg stream, went from 360p to 108p and back in
steps through a 20 s cap, with no `waiting` event and no error.

## False alarms

At first one strained edge lowered its whole site, because its viewers cannot be sent elsewhere while it still answers. An edge that
kept being paused then did so, and so did a throttled processor that made deliveries late. A paused loop now counts for nothing, and
deliveries are not judged while the loop is behind.

That was not enough for 2,000 edges on 80 busy machines. No link was full, yet 565 edges reported strain, in bursts, and the audience got
65% of its bitrate. There were 3,045 stalls too, most likely from the pacer shrinking its window over lateness that the link had not
caused. Three things changed. A large site needs a third of its edges. A full link delays everybody, so deliveries that pass within
40 ms disprove it. And the pacer opens its window quickly when replies meet no queue. The price is that one narrow link in a large site
is paced but not lowered.
