# A site whose edges have a few viewers each was never lowered

**Found by:** a tester of the real programs.

**Partly fixed,** by the second attempt. The rest is open, as `too-few-to-be-lowered`.

**How it showed.** Three edges shared a link that was cut to half of the demand for 45 s. With 2 or 4 viewers an edge the site was not lowered in any of 7 runs.
With 10 it was lowered in about a second. Release 5c03064 stalled alike.

**Cause.** An alarm needs 20 votes, which fade over 4 s, and a viewer casts one every 2 s. That floor is what keeps a few clients from lowering a site, since two viewers whose own links turn slow look the same.

**The attempt.** An edge with too few votes reports how many were late, if most were and one segment took longer than it plays. The origins lower a site when more than half of its edges say so, of four viewers in all.
So a few slow clients can lower only a site that is nearly empty. Earlier releases ignore the figure.

| Real programs, one run each | Before | After |
|---|---|---|
| 4 viewers an edge | Never lowered; 43 stalls, 221 s in all | Lowered after 4.4 s; 9 stalls, 16 s |
| 2 viewers an edge | Never lowered; 25 stalls, 99 s | Lowered after 4.8 s; 5 stalls, 8 s |
| 2, on a wide link | Not lowered | Not lowered |

**What failed.** Three edges of four viewers, 200 seeds from 7000001:

| What an edge reports, and how many viewers it takes | Left to stall on a halved link | Lowered when all paths grow 60 to 300 ms longer |
|---|---|---|
| Nothing, as before | 200 | 0 |
| Segments that took longer than they play; ten | 126 | Not played |
| Late segments; six | 3, and only 144 stall at all | 170 |
| Late segments, with a second of bytes piled up; four | 137 | 39 |
| **Late segments, and one that took longer than it plays; four** | 1 | 0 |

The proof of a full link was a segment that took longer than it plays, so nearly every such site still stalled once, and 22 of 2,000 seeds were left to stall. A delay lowered one of 2,000.

**Why it was undone.** We had guessed that only a nearly empty site could be lowered by mistake. A tester of the fix lowered 40 sound viewers within 3 s, by four slow ones on the site's two other edges: the rule counted edges, and not viewers.
One slow viewer on each of two edges did it too, beside 16 sound ones that open a connection for each request and so cast no vote. Each showed in 2 of 2 runs. That lets a few clients lower everybody, which is worse than the bug.

## The second attempt counts viewers

An edge with under 20 viewers counts the sessions whose last segment was late. If they are half of its own, it asks its neighbours for their viewers, and reports both figures.
The origins lower the site if over half of all its viewers are late, these are at least four, and one who once kept up is starving.

| 12 viewers on three edges | Before | After |
|---|---|---|
| Real programs, links cut to 59% of the demand: stalls in three runs | 95, 71, 97 | 4, 17, 3 |
| Simulated halving: left to stall | 600 of 600 | 40 of 1,000 |
| Viewers who stall at all in such a run, on average | 11.2 | 8.2 |
| Lowered when all paths grow longer | Never | 5 of 1,000 |
| Lowered by eight slow viewers on two edges, beside 40 on the third | Never | 0 of 1,000 |

**What failed.** Taking only a segment that outlasts its length for starvation left 296 of 600 runs to stall: in a long queue, playlists take up half of a player's time.
So a quarter of its length now counts too, if the session has been falling behind. Sending the count of viewers always made every table of places 6% larger, so it travels only on demand.

**What is left.** The proof comes only as buffers run out, so somebody still stalls in nearly every run. A site with under four late viewers is not lowered.

**Tests.** The cases `halve-tiny-site`, `delay-tiny-site` and `slow-few-beside-many`, `Governor.AddsUpTheLateViewersOfEdgesThatHaveFew` and `Tables.AnEdgeThatAsksLearnsTheViewersOfItsSite`.

**What the rule for tiny edges costs.** It first counted sessions, so [one machine could lower a tiny site](one-slow-address.md).
