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

## The night in three regions: the questions

These runs were made on the branch that ended in 06f3e5df, and the commits named below were squashed into it.

Written before any machine was borrowed. One machine of 32 cores plays about 100,000 viewers, so these need more:

1. Do the five promises hold for 4,000,000 TLS viewers on 2,000 edges and 40 shields, with origins 70 ms apart, when a third of the fleet dies at the peak?
2. Is every acknowledged segment still there after all three origins lose power in mid-stream? A killed process keeps its page cache, so one machine cannot tell.
3. What do 1,000 real sites and 256 channels cost the shields and origins, and what does a join cost a router there? So far stand-ins played those sites, on shared cores.
4. Does one site of the harder target, 30 edges and 65,000 viewers, hold at full size? That is 246 Gbit/s of TLS.

A pilot with four machines of edges comes first. It proves the plumbing, and shows how many viewers a machine can play through a region's loss.

Added after the second full count: does a search that keeps to the warm shields spare the other regions' shields, when 672 edges start at once?

## The night in three regions: the result

**Four million TLS viewers have been played, but no run at that count has kept all five promises.** One run each, on AMD EPYC virtual machines whose speeds differ by a factor of two, with
regions 70 ms apart and clocks set up to 5 s wrong. Viewers shared their edges' machines, and segments had 1/100 of their size unless stated.

| Run | Measured |
|---|---|
| `night-in-regions-short` on dcd5e206: 2,000 edges, 40 shields and 12 routers on 1,950 cores | 4,002,303 viewers and 6.6 million requests a second; 99.84% admitted. No wrong segment in 354 million, and no backwards playlist in 385 million. 5 stalls through the jump and the faults of shields, an origin and 100 edges |
| There, a region dies with 1.33 million viewers | 99% played from elsewhere in 3.5 s, with 5,713 stalls. **Its return caused 799,000 more.** The audience then ran late, so promises 4 and 5 have no verdict |
| There, all origins lose power in mid-stream | All 43,722 acknowledged segments came back, as did all 84,108 of a longer run |
| The return again, mended as in 5a6736be: 2,016 edges, but only 60,000 viewers | All five promises held. It has not been repeated at full count |
| `full-size-site`: 30 edges, 65,010 viewers, full-size segments | All five held while a shield and an origin died. Three guards were missed, such as a segment wait of 1.2 s at p99.9 |
| 1,008 sites and 51 channels | A shield takes 0.35 cores and an origin 0.75. Publish to fetched is 868 ms at p99 |
| `thousand-sites`: the same with 256 channels | **Failed.** The origins' loop was full, and most uploads were never acknowledged |

The return ran on 1643d645 with that change, and the last three on d3b824aa with the changes of 0e717cd2 and abb418af.

**Arithmetic, not measured:** that site sends 246 Gbit/s, and 1,000 of them are 65 million viewers. A site calls the shields through two relays whatever its size. A TLS join cost a router 0.8 ms
among 667 sites, and reaches no shield or origin, so 325,000 a second need 260 router cores. The most that was played is 20,000 a second. Not played at all: the capacity reports of 30,000 edges,
and start-over at this size. With 256 channels the harder target is not met.

## The night in three regions: how it went

### One clock

The harder night was void because a segment seemed to arrive before it was sent.

| Option | Verdict |
|---|---|
| Allow some negative delay | It hides as much positive error, and faults would still begin at different moments |
| Let the packager's machine probe every edge | One clock, but 85,000 polls a second through one link |
| **Each part asks the packager for the time** | Chosen. An answer is made between question and reply, which bounds the offset on any path |

A part takes the bound that overstates delays. The audience asks again at its end, and the judge adds whatever its clock may have lost. With clocks up to 5 s wrong, delays were overstated by 29 ms
at most, or 75 ms where edges were 70 ms from the packager.

### The layout

A lost region sends 1.33 million viewers elsewhere, which no tunnel between these machines carries. So each of 222 machines of 8 cores held three sites of three edges, one of each region, and each site's
`overflow` named the other two. A region's routers sent a machine's viewers to their own site there. A last machine had the crowd's site, of two edges.

The price is that edges were near to all shields. Origins, shields and routers were really 70 ms apart, and a viewer lost three round trips on going to a backup. The region died by SIGKILL, so its ports refused.
Uploads were plain HTTP, and the nodes used mutual TLS with the machines' P-384. The audience ran on OpenSSL 3.6, whose client is cheaper than 3.0's.

### Every run

| | Size | Verdict | What it showed |
|---|---|---|---|
| Pilot 1 | 106,000 viewers, 53 edges | Void, with 431,298 stalls | A thread with 15,000 TLS viewers never recovers from their handshakes, so it now plays 2,500. The power cut emptied my own unsynced `cluster.toml`, which shows that it is one. I gave up before the sweep had ended |
| Pilot 2 | 142,000, 71 | Promises 2 and 5 broke | Machines with 24,000 viewers stalled 1,623 at the region's loss, and those with 18,000 nobody. The sweep made 144 segments a second, and the nodes were stopped after 21,905 of 32,088 |
| Full count 1, 530 s, bf817d57 with 0e717cd2's change | 3,908,963, 2,000 | **Failed:** [an edge crashed](bugs/edge-crash.md), and promises 4 and 5 broke | 1 stall before the region died, 405 while it was down, and 1,088,928 on its return. 2.5% were refused, as slow machines could spill nowhere. One origin's record went with its power |
| Return 1 | 100,000, 2,016 in 1,008 sites | Promises 4 and 5 broke | 1 stall on the return, and probes of up to 5.1 s. 358 stalls at the loss |
| 256 channels | The same | Four promises broke | See below |
| Full-size site | 65,010, 30 | Held | An edge took 0.78 cores on loopback. Publish to fetched was 1.5 s at p99, and a segment cost up to two origin fetches with no fault. Neither was traced |
| Full count 2, 270 s | 4,002,303, 2,000 | Void: the audience ran up to 3 s late | As above. Six of ten guards were missed |
| Return 2 | 60,000, 2,016 in 672 sites | Held | No stall, and no probe over 1,023 ms. A segment cost up to two origin fetches with no fault |

The second full count was shorter because no more machine time was left. It also gave three shields six cores and not four, gave origins eight, and let routers spill to any site.

### A region's return

**Problem.** 666 edges and 13 shields start in the same second. All shields together went from 6 cores to 24 at once, and the edges that had survived were stale for over 2 s. Their viewers timed out and reconnected, which filled the edges' machines.

| Change | In virtual time | On machines |
|---|---|---|
| An edge checks its own region's shields and two others, and not all (abb418af) | Four returning edges called 104 far shields, and now at most 16 | Return 1 had one stall. Full count 2 still had 799,000, with shields at 38 cores |
| Its search for a parent keeps to those for 1 s, or 3 s from its start (5a6736be) | With its own shields hung, an edge called five far ones, and now two | Return 2 had none. A surviving shield took about 200 connections, and a returning one 1,400 |

**Wrong guesses.** I blamed the first failure on the shields' small machines. In the second they were 30% idle, and each shield's one loop was full. And I took Return 1 for proof. Its edges were 70 ms from the far shields, and its sites had
no third edge, which searches five times as fast. Return 2 had the full count's sites and distances, but few viewers, 36 edges on a machine, and no control with the old program. So it is weaker evidence than it looks.

**The cost.** An edge that can reach none of its 15 warm shields finds another up to 1 s later, and 3 s later when it has just started.

**Open.** A shield gives handshakes only a share of its time while others wait, and yet its streams fell seconds behind. Why was not traced. Nor were the stalls at the loss itself, when each machine makes 6,000 handshakes at both ends within 2 s.
In the first full count, one delay of 2.5 s with no fault also lowered about 200 sites, for nearly a minute.

### Backups in the same region

In Return 1, about one in a hundred viewers of the dead region did not play until it was back. An edge prefers backups that seem alive, and other regions' figures come the longest way and expire first. That is inferred from the code, and a test shows it.
The second backup is now always in another region (c5321053). In Return 2, 99% had a segment in 2.4 s and nobody stalled.

### Cold rewinds

A shield allows eight rewinds in flight for each 10 ms to its parents, and measured that at the nearest origin. But most cold fetches cross regions, so each shield made 24 a second. It now goes by the farthest origin (0e717cd2).
In virtual time, 384 cold segments then come within a second. At full count, 84,108 took about 65 s through 40 shields that were still being greeted by 2,000 edges, so the gain by itself was not measured on machines.

### 256 channels

The loop of the origin that I watched was 100% busy, with a flat profile. 16,303 segments were acknowledged and 43,591 were not. The same fleet had just carried 51 channels. I did not find the limit between them.

The judge also counted 145,621 wrong segments. Its examples are all gap entries, which the audience fetches as if they were media. And it missed 455 acknowledged ones. Its examples are on channels whose starved, unnumbered packager was taken to have restarted.
That renumbers segments, and the sweep knows one numbering for a channel. On one machine, with 101 channels and origins held to 0.2 cores, it missed 35 of 6,164. A sweep that tried every number missed none of 7,253 in three such runs,
and found 59 under another. So they were probably not lost, but the 455 themselves could no longer be checked. One of those three runs was numbered, and its origins logged restarts too.

### False restarts in an overload

The change to ingest in this section, and its tests, are in 06f3e5df. They were not taken over with the rest.

I traced every claim of a new run on one machine, with 101 channels for 70 s, half of them numbered, and origins held to 0.2 cores. The sweep tried every number. The machine was busy, so the runs' loads differ.

| | Claims | False restarts | Acknowledged with 200, and with 202 | Not found | Under another number | Counted as wrong |
|---|---|---|---|---|---|---|
| Before | 344 | 28, of which 16 numbered | 2,332 and 221 | 0 | 2 | 1,447, all of them gap entries |
| Delay deducted | 325 | 0 | 4,648 and 321 | 0 | 0 | 0 |
| As committed, beside tests | 0, so it says nothing of the fix | 0 | 1,166 and 0 | 0 | 0 | 0 |

So no acknowledged segment was lost and no wrong byte was served, but **listings were wrong**: a false restart adds a discontinuity, can repeat media, and gives lagging renditions gaps or stand-ins.

**The cause.** Equal bytes count as a restart if they come at the pace of a broadcast, and timeouts give retries that pace. That was 26 of the 28. The other two fit a long pause of an unnumbered run.
The origins measured their own delay, but only deadlines used it. It is now deducted from the pace, from the pause, and from the age at which a retry becomes a sign of a restart. The deadlines' cap of 30 s does not apply, as an overload can last longer.
Deducting was not enough where one retry took far longer than the delay, so a delay of over half a segment voids the pace. The price is that a true restart with the same bytes passes for a retry meanwhile. Other bytes still show it.

**What is left.** My first tests slowed three simulated origins, and failed with the fix too. With syncs of 0.7 s, or loops that wait 100 to 150 ms for each turn, the measured delay was zero: it is what exceeds three commit times, and those had grown too.
These tests now pin `slow-retries`. The fix's tests, in `overload_test.cc`, give the decision a delay, and four of them fail without it.

**A later check.** 100 numbered encoders sent random bytes for 70 s to three origins of 0.6.0, each of which was paused for 0.1 to 3.5 s at a time and ran for 0.02 to 0.2 s between. About four in ten requests timed out, and were tried again.
Every segment whose playlist had got 200 was then looked for at an edge by its bytes. None of 873, 1,040 and 1,108 was missing in three runs.

**Unknown.** The 455 cannot be checked any more, and the rehearsal counts a 202 as acknowledged too. Of the 145,621, the records keep 260 examples, which are all gap entries. The large run has not been repeated.
The rehearsal still counts a gap entry as wrong, and its sweep still knows one numbering.
