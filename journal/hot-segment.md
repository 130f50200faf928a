# The hot segment

**The problem.** All edges want the new 2 MB segment at once. From one shield, 2,000 edges on 10 Gbit/s take 3.2 s, which is
longer than the segment, while most shields idle. Scaled bytes hide it. So it was tried apart: 200 edges, 40 shields of
1 Gbit/s each, six renditions at full size, every edge fetching all six.

## On real processes

`herd-hot-segment` for 36 s with 20 viewers, in a copy whose probes fetch every rendition. The caps are the kernel's htb. Two
alternated pairs, while other work kept the load average at 50 to 60 on 32 cores:

| | Median | p99 | Slowest | Fills hedged | Most origin fetches |
|---|---|---|---|---|---|
| Plain | 1.15, 0.62 s | 4.46, 3.41 s | 7.6, 4.8 s | 28%, 26% | 2 |
| Spread | 0.56, 0.54 s | 0.92, 1.08 s | 1.1, 1.3 s | 6%, 13% | 1 |

That is 4.9 and 3.2 times better, so one pair met the goal of 1 s and four times, and one missed it. The first bursts, before
the edges have learned how long one takes, are included. A first try with 3,000 viewers joining in 5 s measured something else:
the machine ran out of CPU, the site was lowered, and the large renditions were hardly fetched.

Later the scenario was run as it stands, with 2,000 viewers, in three alternated pairs on each of two kinds of machine. Publish to edge p99:

| Machine | Spread | Plain | Medians |
|---|---|---|---|
| 8 cores, short of CPU (8945389) | 786, 655, 721 ms | 2,556, 2,621, 2,884 ms | 3.6 times better |
| 32 cores | [Under 1 s in all](#the-direct-designs-last-figures) | | 5.3 times better |

With the spread a segment cost one origin fetch on both. With failing shields (`herd-hot-shields-fail`) the 8-core machines gave at
most 2 fetches, and a p99 of 868 to 1,114 ms.

## Options, in the simulator

The real shields and the edges' real caches, 30 rounds after 3 to learn from, one seed. The time is from the commit until an edge
has a segment, and is never counted as less than 400 ms, when it would be listed. The simulated link has no TCP: replies take turns.
"Stopped" pauses the 2 MB segment's top shield for the whole round.

| Edges go to | p99 | p99, top shield stopped |
|---|---|---|
| The top shield (plain) | 4.43 s | 7.11 s |
| The top 8 | 1.24 s | 2.73 s |
| The top 15, √edges | 0.89 s | 1.76 s |
| The top 20 | 0.78 s | 1.78 s |
| The top 30 | 0.72 s | 1.76 s |
| All 40 | 0.75 s | 2.13 s |
| Ranks 3 to 15 | 0.73 s | 1.18 s |
| **Ranks 3 to 22** | **0.64 s** | **1.29 s** |

With the spread, every healthy segment cost one origin fetch, and none more than two with the top shield stopped.

The first guess was the top √edges: k copies to hand out, then edges / k to serve. It missed that the two shields which hand out
the copies were serving their own edges over the same link, so every other shield waited for those too. Leaving the two keepers
out gained more than any k. With two feeders the best k is √(2 × edges).

The stand-in is harsher than what it stands for, because a copy between shields takes ten times as long at 1 Gbit/s. With 2,000 edges
on 10 Gbit/s, six rounds, every edge had every segment within the 400 ms.

Two things were found when a test judged every burst, not only the third (100 edges, 20 shields of 100 Mbit/s, 500 KB; the limit is
1 s). The first burst took 2.5 s, because edges that had learned nothing yet hedged after 30 ms, into the same queues. Waiting 300 ms
for any large first fetch cured that, but made a lone trickling parent cost 667 ms, so it applies only to a segment that is spread.
Then the second burst took 1.001 s without a single hedge: hashing edges to 7 shields gives one about 20 where the mean is 14. Edges
are now dealt in turn, by their place in the fleet's list. Lists that disagree only make the groups uneven.

Small segments are not spread further than it takes to bring a shield's burst down to 8 MiB, counting 32 KiB for each request. A
spread costs a hop and copies in memory, and a small fleet would gain nothing for them.

Reasoned only: passing a body on while it is still arriving would save the copy's time, but a shield may send nothing before it has
checked the whole. Letting all k shields fetch at publication would save a few milliseconds, and copy every unwatched channel k times.

## The direct design's last figures

From 919eca0, before [cells](cells.md), on 32-core machines. `herd-hot-segment`, in three alternated pairs, while the host was short of processor
time during the first three runs:

| Edges go to | Publish to edge p99 | Segment wait p99.9 | Stalls | Fills hedged | Most origin fetches |
|---|---|---|---|---|---|
| k shields | 950, 492, 524 ms | 606, 109, 121 ms | 0 | 4 to 8% | 1 |
| The top shield (plain) | 2,949, 2,621, 2,753 ms | 3,736, 3,080, 2,228 ms | 58, 19, 4 | 20 to 32% | 3 |

With the top shield stopped for 900 ms of every second, the wait was 590 and 639 ms at p99.9, which missed the guard. One shield, asked by a test
client, took 34 to 41% of a core for 1,000 edges' polls, and 0.2 to 0.5 ms for each copy of a 2 MB segment.
