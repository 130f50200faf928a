# Growing to four million viewers

This is the order in which things gave way. [The fleet's figures](fleet-figures.md) have the results.

## A tenth, at 100,000 viewers a machine: collapse

The plan was 50 edges and 100,000 viewers on each 8-core machine, which had held on 8 cores of one large one. Between real
machines it ran out of processor at about 80,000. Polls and fills now crossed tunnels, and the hoppers alone opened 6,600
connections a second.

The failure was worse than the shortage. The shields' machine sat at 69% user time for minutes, and had accepted 2 million
connections and reset 1.8 million. A slow fill was hedged, the hedge opened a TLS connection, the loser was dropped in the
middle of its handshake, and the handshakes made the next fill slow. The simulator has no processor, so it could not show this.
Handshakes now belong to the pool and not to a call, one or two for each peer, and are never abandoned.

The audience also looked up a host name for each connection, and crashed once it was late.

## A tenth, at 50,000 a machine: a cold mesh

This held for 220 of its 250 s. All 1,106 stalls came at the start, when the first segments made 9,600 connections at once:
6 ms each, as those machines prefer P-384. Caches now greet every shield at four a second from their start. At full count the
shields' machines then showed one 10 s burst at 44% user time, a minute before the stream.

Resuming sessions would have saved only 20%, since the key exchange remains. We left the machines' TLS policy alone.

## Full count, first run: the cure was the disease

Refreshes, fills and agreement, which we had expected to give way, did nothing of note: one origin fetch for each segment, and
a publish delay of 516 ms at p99 against 459 ms on 20 edges. What broke was the newest mechanism, the edge's sense of a full
link. It judges by how soon deliveries are acknowledged. After 100 edges died, busy machines made deliveries late, edges
reported full links, and the origins lowered site after site to 11% of the bitrate. No link was full.

## Second run: half a cure

A site is now lowered only when a third of its edges are strained, and quick deliveries veto the verdict. The bitrate came back
to 99.5%. Stalls rose from 3,053 to 84,840, and the run was void because the audience was late. Our reading, not proven: the
needless lowering had been relieving the machines, and the pacer still engaged on the false signal. Probes on loopback waited up
to 9 s on machines that were 13 to 25% idle, beside 6,400 warnings of a full link, so they were waiting in our own queue.

## Third run: the crowd's refusals

A model then showed that the pacer could stall everybody on a false alarm, and that busy edges never applied the veto
([the pacer](pacer.md)). With both mended, and 40,000 viewers a machine instead of 50,000 (36cb8a9, 111 machines of 8 cores), every
guard held. Segment wait p99.9 fell from 573 to 43 ms, and 228 viewers stalled instead of 84,840. The machines were also faster than
before, so the pacer's share of that gain is not known.

All 228 came during the crowd, 224 of them within 3 s, and half on one machine. Its cores were a third idle, but the single thread that
tunnels its traffic to the other machines was using a whole one. So that link really was full, and we were filling it: 650,000
refused newcomers each came back within 2 to 15 s, which made 76,000 refusals a second, each on a new connection. `Retry-After` now
grows with the rate of refusals ([a crowd](crowd.md)).

**Wrong guess:** we had read the second run's machines as 85 to 90% busy from `vmstat`. On one that it showed as 85% busy, `perf`
found 48% idle. We did not find out why the two differ.

## Fourth run: no stall

On e32e12e, with the same layout, nobody stalled and no probe took over 1 s. The crowd's first ten seconds still brought 104,000 refusals a
second, but the rest of its minute only about 20,000, and 1.6 million in all.

One guard broke that had held in all three earlier runs. Before any fault, 12 of 21,084 segments cost two or three origin fetches. Eleven of
them were asked of two origins, which is what a hedge does when a reply is 300 ms late. Fetch counts carry no times, so we do not know what was late. A longer
patience would hide it, but the prefetch must be done within the 360 ms before a segment is listed, so we left it.

How a crowd shares a round with playing viewers was changed after this run ([a crowd](crowd.md)), and has not been played at full count. The reports of
the first two runs are in efa6436.

## Why the mass failover stalled

A night on 919eca0 had 101,597 stalls when the 100 busiest edges were killed. I played a tenth of it: 400,000 viewers, a third of them stormers, on 200 edges on eight machines,
with the busiest edge at 2.5 times the mean, and killed the ten busiest. Nobody stalled. But the one thread that tunnels each machine's traffic was three quarters busy, so I
varied the share of viewers who begin on another machine. One run each:

| Program | Viewers across machines | A site spans | Edges killed | Tunnel busy, median | Packets dropped a second, at most | Stalls |
|---|---|---|---|---|---|---|
| 919eca0 | 5% | 4 machines | 10 | 75% | 0 | 0 |
| 919eca0 | 14% | 4 | 10 | 85% | 3,200 | 0 |
| 919eca0 | 25% | 4 | 10 | 95% | 49,000 | 14,612 |
| Control: failover stays on the machine | 25% | 1 | 10 | 85% | 0 | 0 |
| Control: no fault | 24% | 4 | 0 | 89% | 8,500 | 423 |
| With cells | 5%; 14% | 4 | 10 | 75%; 87% | 10; 1,200 | 0; 0 |
| With cells | 25% | 4 | 10 | 97% | 58,000 | 62,317 |

So the cause is the rig's. A tunnel carries about 55,000 packets a second. A failover sends an eighth of the viewers to other machines, and the drops are in the tunnel's own queue. The same
kill stalls nobody when its viewers stay on their machine, and a full tunnel stalls viewers with no kill. Edges rightly saw a full link. But lowering saves bytes and
not packets when a segment is one packet, as it is at 1% of its size.

**Open:** on a saturated tunnel the newer build stalled four times as many, and held 1.3 million replies for the link where the release held 161,000. Its cells also poll
across the tunnels. I did not separate the two.

## The harder night

It was meant for 4 million viewers, which takes about 115 machines of 8 cores. A request for 110 more was refused, and of 76 only 52 started. So this is half the size, on bfef450, with
the full 660 s and all faults of `night.toml`. All viewers were quitters over TLS, and a third were stormers. Each of 50 machines was a site of 20 edges and 40,000 viewers,
with `max_viewers = 2667`. Four routers chose the site by the viewer's address, so only joins, overflow and the tiers' own traffic crossed machines. The crowd came to a 51st site of five
edges. The 40 shields had five machines. The edges' machines were 63% busy, and the worst 95%.

| | Measured |
|---|---|
| Most viewers; most requests a second; places in use | 2,026,056; 3.1 million; 76% |
| Wrong segments; backwards playlists; lost through cold caches | 0 of 562 million; 0 of 622 million; 0 of 89,808 |
| Stalls; refusals; bitrate | 0; 0; 100% |
| Start-up p99 | 53 ms |
| Publish to listed and fetched, p99; the slowest of 660,040 probes | 410 ms; 529 ms |
| Segment wait p99.9; in the worst step, when 50 edges died | 295 ms; 434 ms |
| Origin fetches for a segment: healthy; at most | 1; 2 |
| Longest upload; the emptied origin was whole in | 537 ms; 12.9 s |

Every promise and guard was judged as held, but the run has **no verdict**. A probe fetched a segment before it was sent, by their two clocks. Segments now reach an edge in
about as long as those clocks may differ, so the publish delays are uncertain by some tens of milliseconds. Waits and stalls use one clock.

Two tries at a seventh of that size failed through the rig. With the one router beside the origins and the packager on four cores, uploads came late and joins timed out. And three
audience processes could not make a crowd's handshakes in time.

## Distance

With 80 ms and 1% loss between the tiers nothing needed tuning. 13% of playlist requests were held, for 279 ms at p99, so δ stays
at 300 ms. Two segments of 816 cost a second origin fetch, probably because a lost packet looks like a slow parent.

## Origins on three machines

Under 5,000 viewers and 11 channels, each origin lost power in turn, each was partitioned (one of them one way), one was
replaced by a blank machine, and then all three lost power while every cache restarted. An upload waited 660 ms at most outside
that last step, and all 7,854 acknowledged segments were fetched afterwards.
