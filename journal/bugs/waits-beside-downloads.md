# Viewers waited for seconds beside greedy downloads

**Found by** CI: a segment took 2.6 s in the small form of `share-greedy`. It is no regression. In twelve runs each, side by side, the longest wait had a median of 1.22 s, and of 1.28 s with 0.3.0.

**Causes,** from traces of the edge.

1. To probe its link, the edge held all players' segments for 0.5 s. The downloads went on meanwhile, and were charged to the players' pacer. A newcomer's first segment comes last in that queue.
2. On a link of unknown width, the downloads' rate grew from what had been sent. So it grew on while they piled up in a full link, until that dropped everybody's packets.

**Fix.** Downloads that wait fill the link during a probe, so nobody is held. They stop while a player's segment waits, or a known link has a queue. Their steps count from what has been acknowledged.

| The longest wait of a run, ms | Before | After |
|---|---|---|
| 12 real runs on busy cores: median, most | 1,164, 1,305 | 719, 1,158 |
| Simulated, 100 and 600 seeds: median, 90th percentile, most | 1,208, 1,862, 3,638 | 777, 1,082, 3,617 |

**What failed.**

- Probing with downloads that do not stop for a queue: newcomers waited 1.2 to 2.1 s.
- Stopping them at any queue, also on an unknown link. Waits fell further, but the edge did not learn the link's width, and refused somebody in a third of the simulated runs.
- Counting a session's copies of one segment as excess at once. That helps only against a client that repeats one segment.

**Cost.** Somebody is refused in 4 of those 600 simulated runs, and was in none of the 100 before.

**The tail of 3.6 s had a third cause.** A session could run nine segments of the top rendition ahead of its share, and got them at once. They kept the link's queue full for a second, in which a player lost the same bytes again and again.
Of the live ones it now gets four. The link then overflowed more briefly, and was measured in the lull after that. So while downloads wait, it is at least 95% of its best half second.

| 400 or 600 simulated runs | Longest wait: median, 99th percentile, most, ms | Over 2 s | Somebody refused |
|---|---|---|---|
| Before | 776, 2,022, 3,636 | 10 of 600 | 0 |
| My first guess: smaller steps while the link has a queue | 760, 2,023, 3,658 | 5 of 400 | 2 |
| Four at once | 418, 903, 1,855 | 0 of 400 | 13 |
| And the best half second | 455, 1,028, 1,856 | 0 of 600 | 0 |

At first rewinds were held to four too. That halved the buffer with which they wait for spare capacity, so they keep their nine. The model overstates such waits: it doubles its timeout for each lost burst, even if three are lost at one instant.

**Still open,** as `slow-when-full`. An unknown link must overflow once to be measured, and TCP's timeouts then decide the longest wait.

**Tests.** `ALink.IsProbedWithoutHoldingPlayersIfDownloadsWait` and `NobodyIsHeldUpForLong.BesideGreedyDownloads`. The second pins the issue in virtual time, since a real run now stays under 0.5 s at times.
`scenarios.test.mjs` holds the real run to the same upper bound as before. `home-links` stayed under 0.5 s in 1 of 16 runs, so its pin now plays up to eight and not three.
