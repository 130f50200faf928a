# Steering stock players away from silence

The problem: not every page takes [the client library](client-library.md). Without it one silent edge froze hls.js for 22 s, while a whole silent site cost it 0 to 2 s, as steering judged only sites. And dash.js stopped for good when its site was killed.

## Figures

The rig is that of the client library: TLS, a site of two edges under one name, and two backups 80 ms away. Players have their default settings, and joined 2 s apart.

| Player and fault | Frozen before | Now | Trials now |
|---|---|---|---|
| hls.js, silent edge | 21 to 22 s | 0 s in 13, and 0.7 s in 2 | 15, in four runs |
| dash.js, killed site | It stopped | 0 s | 4 |
| Shaka Player on DASH, killed site | Not run | 0 s | 1 |
| Shaka Player on HLS, silent edge | 4 to 8 s | 7.7 s | 1 |

Shaka Player and dash.js do not drop a request that is under way when steering changes, so at a silent edge only their own timeouts end it.

## How a backup knows of one edge

The steering URL names the edge that gave the master, and each backup's edge if that has a name of its own. Steering is answered at another site, which gets only a sample of that site's edges. So a missing edge means nothing there.

| Option | Verdict |
|---|---|
| Ask at another edge of the home site, which knows them all | It cannot be named where edges share a name, and dies with the site |
| The backup calls the edge | A handshake for each pair of edges |
| Shields list each sampled site's silent edges in the table of places | **Chosen.** It takes no bytes while all are well |

Other sites' figures are asked for every tenth period, which is about 1 s up to 2,000 edges, and 15 s at 30,000. [A tester's runs](bugs/steering-is-late-or-wrong.md) then led to four changes.

**Cost.** A backup cannot tell a silent edge from a dead one whose viewers have moved on to its neighbour under the same name. Those go to another site too, until the edge is back or removed.
An edge says when it drains, and its silence then moves nobody. A floating address is left to its takeover.

## Fleets of over 1,800 edges

Relays asked for other sites in every period only while the period was at its shortest, which ends at 1,800 edges. The list of silent sites begins at 3,600. In between nothing was quick. Relays are now prompt up to where that list begins.

The longest time until an edge behind two relays knows, over 100 or 200 trials in virtual time (`Cells` in `places_test.cc`):

| Edges | A silent edge, before | Now | A lost site, before | Now |
|---|---|---|---|---|
| 6 | 2.05 s | 2.04 s | 2.05 s | 2.03 s |
| 1,800 | 2.18 s | 2.15 s | 2.05 s | 2.03 s |
| 2,000 | 4.10 s | 2.31 s | 4.19 s | 2.19 s |
| 3,000 | 4.65 s | 3.05 s | 6.01 s | 2.99 s |
| 3,600 | 6.48 s | 3.56 s | 6.81 s | 3.56 s |

With 5,000 edges a silent edge still takes 7.2 s. To do better, its news would have to travel apart from the table, which needs a new message.

**Cost.** With 667 sites a table has 33 KB. A shield takes 0.4 ms to make it, and a relay 0.7 ms to take it in and 0.8 ms to pass it on. From those times, a calm fleet of 2,000 edges pays 1 to 2% of a core at each relay,
and 0.7 cores and 50 MB/s over all shields. A site that redirects paid that before. No running fleet of that size was measured.

**Found on the way.** A prompt relay let other sites' figures age while its own table was overdue. When it got none for 0.9 s, the edges behind it missed a healthy edge of another site in 88 of 100 trials, also in a fleet of six.
With 0.6 s that was 4 in the small fleet and 78 with 1,800 edges. Figures now age only until the next table is due, and it is 0 in each.

## How often HLS players ask

At every 5 s, "under 2 s" was luck. The news takes up to 2.3 s, the next question comes up to 5 s later, and hls.js may have only 4 s left. Both periods ran in turn in `players-in-faults.test.mjs`, half of the clusters listing 2,000 edges:

| Period | Run | Trials | Those that froze |
|---|---|---|---|
| 5 s | 1 | 28 | 0.3, 1.8, 4.4, 4.5, 4.6 and 5.5 s |
| | 2 | 32 | 0.7 s four times, 0.8, 1.7, 1.8 and 1.8 s |
| | 3 | 32 | 0.7, 0.7, 1.8 and 1.8 s |
| **3 s** | 1 to 3 | 24 each | None |

The four longest were one cluster's players, in a run whose machine waited 269 core-seconds for its host. They were not traced. **Cost:** 0.13 more requests a second for each player that steers, at 11 µs each.
Players at a backup go home as fast as before. Those on a CDN, who ask every 2 s, do so 40% more slowly. A drain's notice is still 10 s.

**Still open:** `moved-viewers-are-not-steered`. The player keeps the steering URL that its master gave, and the backup that answers cannot know which edge it has reached since. Moving all of a site's players for one silent edge would cure it, and empty healthy sites.

## dash.js

**Wrong guess:** that `BaseURL`, `Location` and steering would be enough. By its source, dash.js 5.3 tries a failed reload four times at the same URL, and then never reloads again. It takes no failed `Location` off its list, and steering cannot beat a request that has begun.

One thing reloads regardless: an event of `urn:mpeg:dash:event:2012`. DASH defines that for segments, but dash.js also obeys it in an MPD. So each MPD has two, 1.2 and 0.4 s before the end of what it lists.
The next MPD replaces them by their ids, so they fire only in a player that has stopped reloading. In a trace, the site died at 0 s, steering said so at 2 s, and the event fired at 4 s.
There is no third chance, which is why DASH asks for steering every second. That adds a request a second to the two that such a player makes.

| Not chosen | Why |
|---|---|
| Pathway clones, which would keep one MPD for all sessions | dash.js clones only an absolute URL, and that holds the token |
| A relative `BaseURL` for the site in use | dash.js ignores all that follow a relative one, and if it came last, players without steering would begin at a backup |
| Backups that the answering edge draws | They would differ from reload to reload. They are drawn once, and kept in the MPD's URL |
| Backups for every DASH player | ExoPlayer is said to pick among base URLs at random, and none of them was run |

So the MPD depends on the timeline, its URL and the configured names, and not on what is up. The site in use is given by the host that was asked, as a relative URL would be, so a redirect still takes the segments along.
