# A cache that was behind filled its link with copies of the backlog

**Fixed** by [streaming the timeline](../streamed-timeline.md#the-backlog). The earlier fix below was made and then [undone](#why-it-was-undone).

**Found by:** the last run of the old bugs' scripts. An edge restarted behind 16 Mbit/s, with a timeline of 20 MB and 160 KB of entries a second, as with 500 channels. Of twelve such runs at once, 7 were not ready after 40 s.
In virtual time an edge on 8 Mbit/s that was only 256 KB behind was fresh for a quarter of the next 40 s.

**Cause.** Up to three polls are open at each parent, and an edge whose shields are slow tries all the others too. Each poll asks for the whole backlog. Together they took longer than their 2 s, so all were given up, and the backlog grew.

**Fix.** A reply counts as a backlog once it has 32 KiB, is 400 ms old, still moves, and has not been overtaken. `Poller` then drops that parent's other polls, sends no new one, and allows a second more for each 100 KB.
While two shields send one, an edge hangs up on any more, and tries the others one at a time. Small or quick replies overlap as before.

| Option | Outcome |
|---|---|
| One poll in all while far behind | Reasoned only. One slow parent would hold the cache up, and a shield needs two origins' replies |
| The parent sends a backlog in parts | Reasoned only. It needs a new kind of reply, which must not count as fresh |
| One poll for each parent, and no more | Tried. It cured two shields, but with eight an edge on 8 Mbit/s was stale for 96 to 100% of the time |
| **That, and two backlogs at once** | Chosen |

The share of the time for which a refresh was over 1.5 s old, with 160 KB of entries a second:

| Case | Before | After |
|---|---|---|
| Virtual time, 5 s behind, 8 Mbit/s: an edge with two shields | 0 to 98% | 0 |
| The same with eight | 88 to 100% | 0 |
| The same for a shield | 71 to 100% | 0 |
| The same on 4.8 Mbit/s: two shields, and eight or for a shield | 92 to 100% | 0 to 2%, and 85 to 100% |
| Real, four shields, paused for 5 s, 8 Mbit/s, five runs | 0, 0, 0, 78, 100% | 0 in all |
| The same on 6 Mbit/s | 0, 97, 100, 100, 100% | 9 to 91% |
| Real, no pause, 8 Mbit/s with some video, seven runs | 0 in all | 0, and 4% once |
| Real, 16 or 40 Mbit/s nearly full of video, 21 runs; or 5% loss, five runs | Under 1% | Under 1% |

**Tests.** `AnEdgeOnANarrowLink.*` and the six `BusyTimeline.*CatchesUp*` failed before. `ShieldsThatSendABacklogSlowly*` guards the search for other shields.

**Cost.** A dropped poll can close its connection. One slow connection is waited for where another might have been quicker. With its own two shields narrow and five of the other six dead, an edge's oldest refresh rose from 0.6 s to 1.2 s in one of nine simulated cases, and fell as much in another.

## What it left

It was a wrong guess that the copies explain the runs that first showed this. With the fix, 3 of 12 and 6 of 12 were still not ready after 40 s, against 5 of 12 without it.

A trace of the polls shows why. Beside two downloads of the snapshot, under BBR, a poll's connection got as little as 37 KB/s. A parent keeps 1 MiB of entries, here 6.5 s. Once the polls are further behind than that, the entries after the snapshot are gone, and another snapshot is needed.

| Option | Outcome |
|---|---|
| Download only one snapshot while it moves | Tried. 1 of 12 still failed, and a parent that trickles would hold the cache up. Not kept |
| A parent keeps the entries after a snapshot that it has sent, up to that snapshot's size | Not tried. It should cure the kind, but must be kept from caches of 5c03064, which give any poll 2 s |

Simulated links share fairly, so they do not show this. With streams, and parents that keep 90 s of entries, the edge was ready within 40 s in four of four real runs.

## Why it was undone

A tester of the fix put a shield 100 to 160 ms from the origins, on wide links with 1% loss and the same busy timeline. Its refresh was over 1.5 s old for 44 to 84% of the time, against 5 to 23% before.
Of 130 segments, 37 were listed later than 4 s, against 2. A shield needs two origins' replies to one round of polls, and with one poll at a time for each origin they met only by chance.

A reply could count for every earlier round too. That changes the rule that keeps playlists from going backwards, so it was not tried. A wide link with a long way is likelier than a narrow one, so the old bug is the smaller.
