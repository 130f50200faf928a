# The fleet's figures before cells

All are of 919eca0 or earlier, when every edge called the shields itself. [A later night](full-count.md#the-harder-night) had cells.

Rehearsals [on many machines](../docs/rehearsal.md#on-many-machines), one run each: AMD EPYC virtual machines, mutual TLS between
them, and segments at 1/100 size unless stated. Traffic between the machines went through tunnels that use their cores, and
the viewers shared the edges' machines. So these runs measure requests and sockets, and their processor costs are high.
[Performance](../docs/performance.md) has the cost of full-size bytes.

## The full count

`scenarios/night.toml`: 400,000 viewers grow to 4,000,000 in 180 s, each on a connection of its own, on 2,000 edges in 20
sites, with 51 channels, for 660 s. A shield dies in the jump. Then another stutters, the leading origin is killed and returns
empty, 100 busy edges die at once, and one site is offered twice its capacity. It took 100 machines of 8 cores for the edges and
viewers, 8 for the shields and 3 for the origins. One viewer in twenty began on another machine's edge, and hops and failovers
crossed machines too.

All five promises held, and every guard but the one on origin fetches. Here are [the report](night-without-tls/report.html) and
[its figures](night-without-tls/result.json), from commit e32e12e. [The journal](full-count.md) has three earlier runs, in which viewers stalled.

| | Measured |
|---|---|
| Most viewers; most requests a second | 4,264,730; 6.1 million |
| 1. Wrong segments | 0 of 1.13 billion |
| 2. Lost, through cold caches | 0 of 89,593 |
| 3. Backwards playlists | 0 of 1.24 billion |
| 4. Publish to listed and fetched, p99; the slowest of 1.3 million probes | 451 ms; 982 ms |
| 5. Stalls | 0 |
| Admitted, the extra crowd aside; bitrate, of the mix's; start-up p99 | 100%; 100%; 127 ms |
| Segment wait p99.9; in the worst step | 54 ms; 104 ms |
| Origin fetches for a segment, before the first fault | **Missed:** 1 for 21,072 segments, but 2 for ten and 3 for two |
| The same over the run: mean, and most | 1.002, and 4 |
| The emptied origin had all 51 channels again in | 12.8 s |

## Cost by the size of the fleet

Each fleet had 3 origins, 40 shields, 51 channels and 2,000 viewers an edge. Cores are processor seconds, start-up included,
over the length of the run.

| Edges | 20 | 200 | 2,000 |
|---|---|---|---|
| The run | Steady, 70 s | The night in 250 s (1deeabb) | The night |
| Edge time for a request; a viewer makes one a second | 43 µs | 40 µs | 35 µs |
| An edge, cores | 0.09 | 0.07 | 0.06 |
| All shields, cores | 0.5 | 1.9 | 4.9 |
| All origins, cores | 0.7 | 0.7 | 0.7 |
| Origin fetches for a segment, mean | 1.000 | 1.050 | 1.002 |
| Most memory of an edge, a shield, an origin, MB | 75, 30, 224 | 82, 48, 216 | 176, 102, 395 |

Only the night is long enough to fill an origin's window.
Start a large fleet a minute before its stream: every edge first shakes hands with every shield.

## Full-size segments over TLS

`scenarios/full-size-tls.toml`: 3,000 viewers (11 Gbit/s) on 10 edges on 5 machines, while a shield dies. Every promise and
guard held. Segment wait p99.9 was 36 ms, publish to edge p99 467 ms, and the edges took 56 processor seconds for 72 GB.

## Distance

20,000 viewers on 20 edges and 40 shields, with 80 ms round trips and 1% loss between the tiers, and no setting changed.

| | Near (40,000 viewers) | 80 ms and 1% loss |
|---|---|---|
| Playlist requests held | 4.9% | 13% |
| Playlist wait, p99 (longest) | 92 ms (317) | 279 ms (388) |
| Publish to listed and fetched, p99 | 459 ms | 541 ms |
| Segment wait, p99.9 | 9 ms | 164 ms |
| Fills hedged | under 0.01% | 2.9% |
| Origin fetches for a segment | 1 | 1, but 2 for two segments of 816 |
| Stalls | 0 | 0 |

When one of the two sites was also cut off for 20 s, its edges held playlist requests until each player gave up and asked
again. Its 9,926 viewers stalled once each, none got a wrong answer, and all played again within 10 s of the repair. The
other site noticed nothing.
