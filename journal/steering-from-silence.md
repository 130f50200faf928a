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

Other sites' figures are asked for every tenth period, which is about 1 s up to 2,000 edges, and 15 s at 30,000. Only the small fleet above was run with players. [A tester's runs](bugs/steering-is-late-or-wrong.md) then led to four changes.

**Cost.** A backup cannot tell a silent edge from a dead one whose viewers have moved on to its neighbour under the same name. Those go to another site too, until the edge is back or removed.
An edge says when it drains, and its silence then moves nobody. A floating address is left to its takeover.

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
