# The home edge

**Taken out again:** see [bugs/failover-is-held.md](bugs/failover-is-held.md).

## The problem

The symmetric rules of [stale-while-revalidate.md](stale-while-revalidate.md) list every segment 1.2 δ late and hold about one playlist request in twenty,
so that any viewer may change edge at any time. Few do. On the realistic path that put playlist p99 at 138 to 181 ms against nginx's 33 to 66, and
publish to listed and fetched at 451 ms.

## The design

A token names the edge that admitted it. At home a request keeps the floor and skips the settling. Elsewhere it needs a refresh that began after it arrived, and a
settled version. `edge/serve/read_barrier.h` has the argument. These choices were open:

| Question | Options | Chosen, and why |
|---|---|---|
| How do a process's loops agree? | Each serves its own newest state; one shared state | Shared. A loop that has not yet read its message would serve less than its neighbour just did. A request that is served its floor also raises the shared state first: refreshes arrive out of order, so another loop's floor can be lower. |
| When is a state listed at home? | On receipt; once its watched segments have come | Once they have come, or when the floor demands it. The symmetric wait had hidden each fill and one hedge, and on receipt a viewer would wait for both. Reasoned, not measured. The state is of all channels, so one slow fill delays the others, by δ at most. |
| How does the token name the edge? | The 32-bit id of redirects; 64 bits of a digest | 64 bits. Among 20,000 edges, two share a 32-bit id in about one fleet in twenty, and two homes can go backwards. |
| Who gets a home? | Everybody; only those who called the edge by its own name or address | The latter. Under a site's shared name most requests could be away, which costs a refresh each. |
| When is a segment unknown? | After a refresh of at most δ ago, as before; after one that began later than the request | The latter, as a home may have listed it a millisecond ago. Every 404 now waits for one refresh. |

## Checks

Each condition is a planted bug in the simulator, where half of the seeds give the watchers a home. Without the floor at home, without the fresh
floor away, or without the settling away, a playlist goes backwards.

The fourth, a restarted home that trusts a refresh from before its start, survived 4,000 seeds four times. We first thought that quick restarts were
enough, then restarts at the moment of a first listing, then a request right after those, then shields that hear late. Each time the quicker of the edge's two
parents answered before any request had come. It takes all of them, and the late shield must also answer first. With that fault it was caught at seed 1,245.
The barrier's property test has restarts and two loops too.

On real processes, with 4 edges of 3 loops and 138 faults and orders, none of 14,498 playlists at home and 3,240 away went backwards.

Two machines that run under one edge's name would both be home. The guarantees now assume one process for each node.

## Measured

144ccb7 against the same with `has_home` forced to false, alternated three times on a quiet 32-core Zen 3. Each run played the three scenarios side by side, with
`--viewers 6000 --edges 14 --shields 6`. Times are in ms: the median, and the range. All 18 rehearsals kept every promise and guard, with no stall or refusal.

| Scenario | Rule | Playlist wait, p99 | Publish to edge, p99 | Segment wait, p99.9 | Start-up, p99 |
|---|---|---|---|---|---|
| `kick-off` | Symmetric | 125 (117 to 129) | 467 (467 to 475) | 3 (3 to 4) | 135 (135 to 143) |
| | Home | 221 (217 to 238) | 143 (139 to 152) | 52 (47 to 68) | 6 (5 to 6) |
| `slow-shield` | Symmetric | 123 (117 to 125) | 475 (475 to 483) | 4 (3 to 25) | 139 (135 to 148) |
| | Home | 229 (225 to 254) | 356 (352 to 360) | 70 (63 to 152) | 5 (4 to 6) |
| `slow-everything` | Symmetric | 336 (328 to 336) | 557 (557 to 564) | 10 (10 to 12) | 344 (344 to 369) |
| | Home | 360 (336 to 377) | 311 (303 to 320) | 270 (242 to 270) | 49 (36 to 113) |

It is a trade. Segments arrive 120 to 320 ms sooner, and start-up hardly waits. But the goal of 200 ms holds only in `kick-off`, and two tails grew:

- The playlist wait of the whole audience. 2% of these viewers reload on another edge every 250 ms, so they make far more than 1% of the requests, and each waits
  for a refresh. The p99 is probably theirs, but the rehearsal does not count them apart. On the realistic path, where all stay at home, it was 34 ms in two rounds
  (109 in one whose forwarder was late), against 36 to 41 for nginx and 143 to 152 for 919eca0.
- The segment wait, probably because the symmetric rule left each fill 0.4 s to finish before anybody asked.

A first comparison, on a machine at a load of 200, was void in most runs of both designs. It showed only that a starved machine is no place to compare them.

## Waiting less away from home

A request away from home waited for a fresh refresh and then, for a fifth of each segment's period, for the settling: up to 0.46 s. Players keep their phase, so the
same viewers paid in every cycle. On home links that broke the guard on segment waits, because the reference player has one request open at a time. A log of every
wait over 370 ms in `home-links` showed it: most were of viewers who had failed over, and were a 340 ms hold and then a 50 ms download.

| Option | |
|---|---|
| **Ask home for its position** (8af61d6) | The settling only makes sure that home will not serve less. Home's timeline never goes back, so its word does as well, and stays true. Only a request that would wait asks, and only within its site. A dead home cannot answer |
| **A bound of ⅔ δ, in the token** (4ef6f1d) | The settling falls from 360 to 240 ms. Home gives it only if its own refreshes have kept that bound for 10 s, so far-flung fleets keep δ. A slow fill is then hidden for 200 ms and not 300 |
| Take a refused connection as proof that home is dead | Wrong: a firewall or an heir to its address refuses too |
| A lease that home must renew with two neighbours | Would end the wait. But edges whose lists differ would ask the wrong neighbours. Not built |
| Revoke a dead home in the timeline | Would end it too, with a new kind of entry and a rule for the return. Not built |

Each of the two has a planted bug, and both were caught within 40 seeds. The restarted home's is now caught at seed 2,174.

| ms | Before | Asking | Both |
|---|---|---|---|
| `kick-off`: playlist wait, p99 (125 with the symmetric rule) | 213 | 117 | 115, 102 and 100 |
| Publish to listed and fetched, p99: `kick-off`; `slow-shield` | 143; 360 | | 147 and 139; 410 and 401 |
| `kick-off`: segment wait, p99.9 | 38 | 54 | 54, 41 and 47 |
| `slow-shield`: playlist wait, p99; segment wait, p99.9 | 229; 70 | | 98 to 131; 139 to 193 |
| `slow-everything`: the same | 360; 270 | | 328; 238 |
| `home-links`: segment wait while an edge is dead, p99.9 | | 451, 557 and 451 | 393 to 459, in six runs |

These runs were on two machines, one of them busy. The segment wait in `slow-shield` rose, as the shorter bound hides less of a slow fill. That in `kick-off` did not fall. A hopper still waits for one refresh at each reload, and a segment that falls due meanwhile waits with it.

One run of `halve-edge-processor`, with 3,000 viewers on three busy cores, moved 933 of them with no stall. Its segment wait was 934 ms and publishing took 1,159 ms at p99.
That includes the starved edge, and the moved viewers were not counted apart.
Three runs with 2,000 viewers on six cores kept every promise and the publish guard (273 to 287 ms), with 1,306 to 1,802 moves. Their segment waits were 639, 336 and 1,114 ms at p99.9,
and 705, 385 and 1,409 in the worst step. An overload scenario does not judge that guard, and the moved viewers are still not counted apart.

To see what moving costs apart from the starved edge, `bench/moved-viewers.toml` cuts one edge's `max_viewers`, which moves 901 of 1,200 viewers. Every guard held in three runs. Segment
wait was 40, 100 and 47 ms at p99.9, and publishing 174, 155 and 147 ms at p99. On quiet cores `halve-edge-processor` still gave 819, 410 and 1,114 ms, longest in the 7 s after the cut.

Review found that home's word outlived a reload. A stolen edge that claimed a far position would have switched off the settling for its successor's sessions, until its neighbours
restarted. A reload, which is what shuts a thief out, now forgets every answer.

**The 590 ms of `home-links` had another cause.** Those waits were all of newcomers. A newcomer's second segment was timed from the first playlist, so it held two downloads on
a new connection. At 8 Mbit/s, on 100 Mbit/s and 30 ms, that is five round trips of slow start, 282 ms on the link and two round trips for the requests: 492 ms with no loss,
from any server that starts with ten segments. With no loss nginx took 700 ms, without TLS, and Tidewave 606. Our filter was a part of that, and passing a new connection's
acknowledgements brought it to 516. 97bb9ff then timed that segment from the end of the first. That was reverted in review: the segment is listed and has room
from the first playlist on, so the later start was less strict than the guard. **`home-links` therefore misses the guard,** at 516 to 540 ms. While its edge is dead the wait was 451 ms.
What is left near the limit is a download that takes 230 ms longer than usual, about once in 500. That fits BBR's pause to measure the round trip, but was not traced.
