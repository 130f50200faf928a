# Where the time goes

## The questions for the machines

Written before any machine was borrowed. One machine of 32 cores plays about 100,000 viewers and 50 edges, so these need more:

1. With 4,000,000 TLS viewers on 2,000 edges and 40 shields, what do the machines do with their time, and which are last and why?
2. Every playlist now waits for its proof from the origins. What does that cost at this count, with regions 70 ms apart?
3. Does a region's return still stall the other regions' viewers?

A pilot with four machines of edges comes first. It proves the plumbing, and that 18,000 viewers a machine still fit.

## Method

`night-in-regions-short` on 254 virtual machines (AMD EPYC, 1,984 cores), in [the earlier layout](full-count.md#the-layout): each of 222 machines has nine edges and plays their 18,000 viewers. The 40 shields share 15 machines.
Origins, shields and routers are 70 ms from those of other regions, and edges are near to all of them. The count of viewers and nodes is full, but **segments have 1/100 of their size**, as these machines cannot send 15 Tbit/s.
Traffic between machines goes through tunnels that use their cores. Nodes use the machines' P-384 between them, and viewers X25519 on OpenSSL 3.6.

`tools/profile/sample.mjs` read each machine's and each process's times once a second, and `summarize.mjs` made the figures ([how](../docs/rehearsal.md#where-the-time-goes)). Each table is one run.

## The first table

On 1eae1392, with the audience at `nice` 5. **The night failed:** 3,474,996 stalls, and 97.1% of the viewers admitted. The audience then ran late, so promises 4 and 5 have no verdict.
No segment of 331 million was wrong, no playlist of 350 million went backwards, and all 43,992 acknowledged segments came back after the origins lost power.

The stream sets the night's length, so the times that we can change are those of its phases. Times are in milliseconds.

| Phase | The limit | Half | 90% | Last | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| 2,000 edges start, until ready | 280 | 963 | 1,276 | 3,472 | Not sampled finely enough | Not traced |
| A segment, from its upload until each edge has served it: 600,000 viewers | 105 | 819 | 967 | 1,312 | **Waiting** for other nodes. Edges' machines: 16% computing, 15% in the kernel, none on disk, 8% stolen, 62% idle | Slower machines: 21% of their time was stolen by their hosts |
| The same with 3.8 million | 105 | 901 | 1,212 | 6,334 | The same waits. 28% computing, 34% in the kernel, none on disk, 5% stolen, 34% idle | The same 23 machines, with 20% stolen. They had 90% of the 366,000 stalls before the region died |
| 1.3 million viewers of a lost region play again | 1,500 to 2,100 | 2,818 | 4,719 | 33,954 | **Computing** TLS handshakes at both ends: 48% computing, 37% in the kernel, 7% stolen, 7% idle | The slower machines were full already. Their viewers timed out, and made more handshakes |
| The region's edges return, until ready | 280 | 2,786 | 3,728 | 18,413 | **Computing** [handshakes that nobody needed](bugs/edges-call-every-returning-edge.md): 51% computing, 31% in the kernel, 6% stolen, 12% idle | A fault of ours. 2.8 million stalls followed |

| A single request | The limit | Typical; slowest 1%, with 600,000 viewers | With 3.8 million |
|---|---|---|---|
| Start-up, to the first whole segment | 75 | 246; 1,212 | 721; 10,224 |
| A playlist | 70 | 109; 188 | 152; 1,049 |
| A segment | Under 1 | 1; 62 | 12; 1,180 |

The rows for a segment's way are medians over the period's segments. The shares of time are those of the 199 machines whose edges served segments soonest; the kernel's share is mostly sending and receiving.
The recovery's half and 90% are of the first 8 s, which leaves out the slowest viewers.

**How the limits were counted.**

- A segment must reach a second origin, whose answer must come back, and the news must then cross to the other regions: three crossings of 35 ms.
- A playlist needs a proof from two origins that began after the request: one round trip. Start-up adds two handshakes and three requests, all near.
- A starting edge needs a shield, which needs a connection, a handshake, a snapshot and a proof from a far origin: four round trips.
- The reference player takes three round trips to reach a backup, and then waits for its next segment. With 93 such viewers on one machine, half played again in 1,507 ms and the last in 2,081.

**What the processes did,** in cores each, with 3.8 million viewers:

| | Computing | In the kernel | Waiting for a core | Its busiest thread |
|---|---|---|---|---|
| An edge, with 1,900 viewers | 0.16 | 0.08 | 0.30 | 0.24 |
| A shield | 0.30 | 0.11 | 0.05 | 0.37 |
| An origin, with 51 channels | 0.63 | 0.36 | 0.12 | **0.73** |
| A router, during the jump: 1,670 joins a second | 1.29 | 0.31 | 1.20 | 0.45 |

## What that says

1. **A segment mostly waits, for eight times the limit.** With 600,000 viewers an upload took 167 ms on average, and a segment needs two in turn, its own and its playlist's. From the commit until an edge listed it took 293 ms, as a site first fetches it through two shields.
   The playlist's proof took 110 ms, and the probe's polling about 24. A viewer has 6 s buffered and does not notice, so this comes after the stalls. It would take a change of coordination: commit a segment and its playlist at once, and let shields fetch while the origins agree.
2. **At a region's loss the machines are busy, so each needs less to do.** A handshake costs an edge about 0.7 ms here. On a Xeon it took 475 µs, where an earlier review timed AWS-LC, which Debian does not package, at 99.
3. **At its return they were busy with our own mistake,** which is mended.
4. **The tail is the rig's,** and it spreads: routers sent the slow machines' newcomers to other machines, and the tunnels then carried 17,000 packets a second on each.
5. An edge costs 0.1 cores here as soon as it has any viewers, and 68 µs a second for each more. On a Xeon that fixed part was 0.04, from 420 wake-ups a second, with a flat profile. It was the same among 13 sites as among 667.

The pilot had 38 edges and 76,000 viewers, on the port of the regional cures alone. Three viewers stalled at the region's loss, and none at its return. Edges that were short of processor time turned 390 away.
It could not show the return's collapse, which grows with the square of the fleet.

## Can the rig be made fair?

A second pilot, on 995717b0, asked whether the audience should give way to the edges. It had six machines of 18,000 viewers, and played the jump and a region's loss and return twice.

| The audience's priority | Turned away, of 108,000 | Stalls | Where |
|---|---|---|---|
| Lowest (`SCHED_IDLE`) | 466 | 3,927 | On the three machines with 19 to 39% of their time stolen. Their audience ran up to 1.3 s late |
| The same as the edges' | 4,018 | 326 | On one machine with 56% stolen |

Machines whose time was not stolen had no stall in either run, and were 22 to 40% idle even during the region's loss. Which machines lost time changed from one run to the next.

The refusals follow from the rules. An edge counts the time for which it waits for a core as used. With small segments, or in a site of three, it gives newcomers only half of what it could carry.
So an edge that runs for 0.2 of a second and waits for 0.2 is nearly full. With at most 2,048 cores there is no room for more machines, so the full count keeps `nice` 5.
**What stands in the way of a verdict** is the processor time of both ends on the slower machines: a mass failover's handshakes first, and then each edge's wake-ups.

## The second table

The question, written first: with edges checking only the names that they use, does the region's return still stall the others? It needs the whole fleet, since the fault grew with its square.

On 2733860f, with the same layout and other machines. That commit also has the origins' cheaper loop, threads for large bodies, and the edges' larger share.
**The return is mended, and the night still failed:** 426,482 stalls, 98.5% of the viewers admitted and 87.5% of the bitrate. The audience ran late on some machines, so promises 4 and 5 again have no verdict.
No segment of 350 million was wrong, no playlist of 380 million went backwards, and all 43,866 acknowledged segments came back after the power cut.

| Phase | The limit | Half | 90% | Last | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| 2,000 edges start, until ready | 280 | 827 | 1,101 | 3,419 | Not sampled finely enough | Not traced |
| A segment, until each edge has served it: 600,000 viewers | 105 | 705 | 924 | 2,435 | **Waiting.** 13% computing, 13% in the kernel, none on disk, 12% stolen, 63% idle | Slower machines, with 23% stolen. One machine of shields lost half of its time |
| The same with 3.9 million | 105 | 688 | 928 | 4,094 | **Waiting.** 21% computing, 28% in the kernel, 9% stolen, 42% idle | Slower machines. Ten, with 37% stolen, had three quarters of the 291,000 stalls before the region died |
| 1.25 million viewers of a lost region play again | 1,500 to 2,100 | 1,737 | 2,884 | 29,837 | **Computing** handshakes for 3 s: 36% computing, 32% in the kernel, 8% stolen, 25% idle | Ten slower machines had three quarters of the 48,000 stalls |
| The region's edges return, until ready | 280 | 2,267 | 3,536 | 13,740 | **Waiting** for shields, whose handshakes took about 40 cores. Edges' machines were 43% idle | Ten slower machines had 84,000 of the 88,000 stalls that followed |

| A single request | The limit | Typical; slowest 1%, with 600,000 viewers | With 3.9 million |
|---|---|---|---|
| Start-up | 75 | 225; 999 | 254; 5,898 |
| A playlist | 70 | 104; 193 | 109; 672 |
| A segment | Under 1 | Under 1; 160 | 3; 655 |

| In the four seconds after the edges returned, on the 199 quicker machines | First run | Second run |
|---|---|---|
| Cores that a machine's edges took | 3.9 | 1.6 |
| Stalls | 75,812 | 0 |
| Stalls in the 13 s after that | 2,370,533 | 2,263 |

An origin's busiest thread fell from 0.65 to 0.38 cores with 600,000 viewers, and from 0.73 to 0.59 at the peak. These machines were quicker too: an edge took 0.19 cores where it had taken 0.24.

**Open.**

- **A slow shield lowers the fleet.** Edges logged late fills 4,401 times, and the bitrate fell to 76% for spells of 30 to 45 s, though no link was full. That the starved machine of shields caused it is inferred. The first run had 97%.
- **A slow machine collapses, and does not shed its load.** Its viewers time out, reconnect, and cost it more handshakes. Here they also share its cores, which real viewers do not.
- **[An earlier full count](full-count.md#the-night-in-three-regions-the-result) had five stalls before its region died, and these had 291,000 and 366,000.** Its stolen time was not recorded. Every playlist has since come to wait for a proof, and the audience had a lower priority here. We did not separate the three.
- Up to three origin fetches for a segment with no fault, and the first refusal with under 1% of the places in use.

**What stands in the way** of twice the limit, in order: machines that lose a third of their time with nothing to spare, which only cheaper handshakes and fewer wake-ups can offset; and a segment's way, which is 6.5 times its limit and nearly all waiting.

## The third table

The questions, written first:

1. With [slow shields raced](slow-shields.md), cheaper handshakes and newcomers sent beyond a full overflow list, does the bitrate hold, and do stalls stay on the machines that lose their time?
2. With a region lost, does publishing go on when a second origin restarts?

### The first pilot

It had six machines of edges and 108,000 viewers, on 66b71e39, with all of the night's faults in 150 s.

| Audience | Verdict | What it showed |
|---|---|---|
| The reference player | All five promises held, with no stall even at the region's loss | The crowd's site had `overflow = []`, so 7,441 were refused. The run ended before the region's origin had its copies again |
| Half with the library, and the crowd free to overflow | Promise 5 broke: 83 stalls at the region's loss, 25 of them with the library | One machine lost 42% of its time for a while, and its newcomers went through the tunnels. Four machines then had no idle time for 3 s |

### The count

On 44fcb374, with 2,012 cores. Each machine first ran a probe for 8 s, and the 18 that lost most time to their hosts were left out. So 117 of the other 209 had ten edges, and there were nine routers.
A first try was called off before any viewer came, as the files reached the machines after the start time.

**The night failed again, and has no verdict on promises 4 and 5,** as the audience ran over 1.5 s late on twelve machines. No segment of 353 million was wrong, and no playlist of 383 million went backwards.
All 43,956 acknowledged segments came back after the power cut.

| | Second count | Third count |
|---|---|---|
| Viewers admitted | 98.5% | 99.89% |
| Bitrate | 87.5% | 98.3% |
| "Fills are late" | 4,401 | 812 |
| Stalls in the first 100 s, in which one shield dies and one stutters | 37,500 | 6 |
| Stalls in all | 426,482 | 396,847 |
| Slowest upload while a second origin restarts | Not played | 1,649 ms |

The shields' machines were healthier this time, so these rows do not isolate the racing of slow shields.

| Phase | The limit | Half | 90% | Last | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| 2,000 edges start, until ready | 280 | 932 | 1,058 | 2,979 | Not sampled finely enough | Not traced |
| A segment, until each edge has served it: 600,000 viewers | 105 | 672 | 754 | 911 | **Waiting.** 12% computing, 12% in the kernel, 9% stolen, 63% idle | |
| The same with 4 million | 105 | 655 | 803 | 6,800 | **Waiting.** 22% computing, 31% in the kernel, 6% stolen, 37% idle | Twenty machines, with 27% stolen, had 90% of the night's stalls |
| 1.28 million viewers of a lost region play again | 1,500 to 2,100 | 1,901 | 3,146 | Over 33,000 | **Computing** handshakes: 31% computing, 33% in the kernel, 5% stolen, 28% idle | Machines that lost their time |
| The region's edges return, until ready | 280 | 1,830 | 3,737 | 15,404 | **Waiting** for shields. Edges' machines were 37% idle | The same |

| A single request | The limit | Typical; slowest 1%, with 600,000 viewers | With 4 million |
|---|---|---|---|
| Start-up | 75 | 225; 451 | 352; 11,796 |
| A playlist | 70 | 102; 147 | 115; 573 |
| A segment | Under 1 | Under 1; 35 | 4; 483 |

An edge took 0.18 cores at the peak, a shield 0.28, and an origin 0.67. The probe predicted little: one machine lost 7% of its time in it, and 60% in the run.

### The tunnels make it worse

A slow machine's edges refuse in time, and routers send its newcomers elsewhere. But those viewers are played on that same machine, and now cost it a tunnel's packets, which is more than serving them did. They cost the other machine packets too.
The median machine's tunnel carried 1,900 packets a second at the start and 17,700 at the peak. Real viewers have no such cost.

The question for a second pilot, written first: does a machine that loses its time stay out of trouble if its newcomers are refused instead? It had 30 machines and 544,000 viewers, and played each setting once, five minutes apart.

| Newcomers of a full machine | Median time stolen | Median tunnel | Admitted | Bitrate | Stalls |
|---|---|---|---|---|---|
| Are refused (`overflow_only`) | 15% | 2,100 packets a second | 88.9% | 98.1% | 4,688 |
| Go to other machines | 22% | 22,700 | 99.6% | 92.9% | 176,325 |

In the first run, 4,381 of the stalls were on one machine that lost two thirds of its time, and three others that lost half had none. Both runs were void by the audience's lateness.
So overload control does protect the viewers of a slow machine. **These machines cannot both admit four million viewers and play them in time,** while their hosts are this busy.

### What else was looked at

| Idea | Finding |
|---|---|
| An edge counts its waits for a core as use, so it might refuse too early on a virtual machine | Those machines really were half busy, and an edge whose requests are its cost keeps half in reserve. Left as it is |
| Each entry made an edge look at every watched playlist, and a relay at every channel | It now looks only at channels that have changed or await a release. With 101 channels those functions had about 15% of an edge's profile, and now have about 2%. With 201 channels and 20,000 viewers, eight edges took 118, 112 and 110 s of processor time on 35fdfe4d, and 100, 94 and 96 s on f18ced50, in alternated runs |
| Rewinds beside many channels were reported to wait 1.7 s | In those six runs half of the viewers went back for 18 s, at 1/100 of the bytes. Segments waited 9 to 12 ms at p99.9 on both commits, and nobody was lowered. The report's other conditions are not known, so it was not reproduced |
| A cheaper handshake in the audience | A join costs it about 0.8 ms, of which a quarter is for two ECDSA checks. Skipping the chain's would save about a seventh. Not built |

**Open.** A segment cost two origin fetches with no fault. That was not traced. Edges on slow machines refused a few newcomers while 17% of the fleet's places were in use: [the ways to that](last-resort.md#refused-by-an-edge-after-a-redirect) were found later.

## The fourth count, which was broken off

The question, written first: with [batches and handovers](audience-on-many-machines.md), does the night get a verdict, and do the stalls that are left belong to the lost region's viewers?

It ran on the commit that added `lost_site_stalls`, in the third count's layout. **I stopped it after 60 s, as it had already failed,** so it has no record from the audience. These figures are from progress lines and samples.

| | Seen |
|---|---|
| Edges' machines that lost 45% of their time or more, with 1,500 viewers each | 19 of the 73 that I looked at. In the third count 3 of 209 lost over 40% as the region died |
| Shields' machines that did | 7 of 13, and one origin's |
| Packets a second in a shield machine's tunnel | 28,000 to 37,000 on the sound ones, and 12,000 to 25,000 on the starved. The third count had 21,000 |
| Stalls | About 20 on each machine in the first 10 s, while the shields made their first handshakes, and more when a shield was killed |
| Newcomers refused | From 25 s on, all of them |

A probe of 7 s had shown under 3% stolen on some of the machines that then lost half. The hosts were simply much busier than in any earlier count.

**What it says about the product.** With half of the shields slow, which is far beyond the promises, fills were late everywhere. Sites were then lowered. By reading, a lowered site keeps the room that this makes for its own viewers, and so takes no newcomers.
So the whole fleet refused everybody, though its edges were four fifths idle, and one more viewer costs a shield nothing. That errs on the safe side, and it is not mended.

**What it says about the rig.** A tunnel has one thread, and three shields fill half of it. The next count gives the shields twice as many machines.

## The harder target's parts

The question, written first: does one site still hold at full size, now that every playlist waits for its proof, and do the origins now carry 256 channels to 1,000 real sites? Each was played once, on the fourth count's build, while the hosts were busy.

| | `full-size-site` | `thousand-sites` |
|---|---|---|
| Machines | 30 edges on 8 cores each, with their viewers; 3 origins, and 6 shields on three | 2,000 edges on 100 machines; 40 shields and 3 origins on 4 cores each, 70 ms apart |
| Load | 65,010 TLS viewers at full size, while a shield and then the leading origin die | 256 channels at 1/100 size, each sent to all origins; 100,000 viewers |
| Verdict | **All five promises held, and no guard was missed** | **Failed,** and void, as one machine's audience ran 1,509 ms late |
| Stalls | 0 | 7 in the first 25 s, and 855,036 in all |
| Segment wait at p99.9; publish to fetched at p99 | 217 ms; 426 ms | 901 ms; 4,981 ms |
| Uploads | All acknowledged, within 444 ms | 15,794 of 59,904 never acknowledged |
| Wrong or lost | Nothing | Nothing. All 44,110 acknowledged segments came back |
| Processor | About one core for an edge with 2,200 viewers, on loopback | An origin's loop ran for 71 to 76% of the time, and a shield took 0.4 to 0.8 cores |

The site's three missed guards of [the earlier run](full-count.md#the-night-in-three-regions-the-result) are gone. Four of its machines lost over 40% of their time, and the slowest simply took fewer viewers.

**The origins are the limit for 256 channels.** Their loops ran for three quarters of the time, and lost the rest to waiting for a core and to their hosts, which took a quarter from one of them. After 25 s they fell behind for good, and an origin began to take the lead eleven times.
The earlier run had 43,591 uploads unacknowledged. `match` had no `priority` in this scenario, so its uploads were refused too. I did not look for the number of channels that these machines do carry: 51 is known to work.

## The fifth count

The question, written first, is the fourth count's. It begins when a probe of 24 machines shows quiet hosts.

A first request for the machines was refused, as none were free. Eleven minutes later 254 started, with 1,904 cores, and their hosts were no longer so quiet. The build was 05e60aff.
The shields had 24 machines, and 209 had nine or ten edges each. A probe left out the seven slowest, and the 100 edges that die were on those that it found quickest, as in the third count.
The origins' power was cut 1 to 4 s after all nodes had been killed in mid-stream.

**The night failed, and is void,** as one machine's audience ran 1,963 ms late in the last second. On all others it was at most 861 ms late. [The manual](../docs/sizing.md#the-full-count) has the judge's figures.

| | Third count | Fifth count |
|---|---|---|
| Time stolen from the edges' machines at the peak, on average | 10%, and none lost over 40% | 13%, and twelve did |
| Machines whose audience was too late | 12 | 1 |
| The audience's lateness at p99 | 143 ms | 28 ms |
| Newcomers refused | 4,460 | 104 |
| Stalls | 396,847 | 22,888 |
| The slowest probe | 23.6 s | 4.5 s |
| Packets a second in the median machine's tunnel, at the peak | 17,700 | 2,100 |
| Start-up at p99, with 600,000 viewers | 451 ms | **4,237 ms** |

The rig and the product both changed, so these rows credit neither alone. 628,140 newcomers were handed over, and machines had from 4,300 to 24,900 viewers each.

| When | Stalls | Where |
|---|---|---|
| The first 130 s: two shields and the leading origin fail | 0 | |
| At about 135 s | 97 | One machine, whose stolen time had just risen from almost none to 68% |
| 100 edges die | 810 | Three machines, with 48, 37 and 18% stolen |
| The crowd | 0 | |
| The region dies | 11,688 | 100 machines. All but 4 were viewers of that region |
| A second origin restarts | 0 | |
| After the region's return | 10,293 | 10,194 on one machine, which had taken 24,400 viewers while it was quick, and then lost 58% of its time |

| Phase, in ms | The limit | Half | 90% | Last | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| A segment, until each edge has served it: 600,000 viewers | 105 | 688 | 770 | 1,223 | **Waiting.** 15% computing, 13% in the kernel, 19% stolen, 54% idle | Not traced |
| The same with 3.85 million | 105 | 655 | 754 | 1,368 | **Waiting.** 25% computing, 20% in the kernel, 12% stolen, 43% idle | Not traced |
| 1.33 million viewers of a lost region play again | 1,500 to 2,100 | 1,671 | 2,753 | 7,994 | **Computing** handshakes at both ends: 32% computing, 20% in the kernel, 10% stolen, 39% idle | Machines that lost their time, or had the most viewers |
| The region's edges return, until ready | 280 | 1,589 | 2,462 | 4,489 | **Waiting** for shields, which took 0.9 cores each | Not traced |

| A single request, in ms | The limit | Typical; slowest 1%, with 600,000 viewers | With 3.85 million |
|---|---|---|---|
| Start-up | 75 | 377; 4,237 | 336; 3,801 |
| A playlist | 70 | 111; 205 | 113; 221 |
| A segment | Under 1 | 10; 59 | 7; 78 |

The audience's batches add up to 10 ms to each. The shares of time are of all the edges' machines.

**My wrong guesses.**

- I expected stalls at the region's loss only on slow machines, as in the pilot. But 68 of the 149 machines with under 10% stolen had some, 4,526 in all. Handovers had given the quick machines about 22,000 viewers where the pilot's had 20,000,
  and so over 7,000 handshakes to make in 2 s, at both ends. Routers fill an edge by what its viewers cost while they play, and an edge's reserve never goes beyond half, though at this size a handshake costs as much as about ten seconds of play.
- I gave the routers the third count's nine machines of four cores, which were then a third idle. Now five of them were under 10% idle, and a tenth of the joins timed out once. Their hosts took more, and a router also ran for 1.6 cores where it had needed 1.2.
  Repeated joins explain a third of that. **Whether the rest is slower processors or this release's changes to routing was not separated.**

**What stands in the way,** in order: a mass failover's handshakes; an edge that loses half of its core while it is full of requests, which lowering cannot relieve; and room at the routers. No machine time was left for another count.

## The sixth count

The questions, written first:

1. With fewer commits on a segment's way, cheaper handshakes and edges that shed viewers, how far is each phase of the night from its limit?
2. Does the night get a verdict when the routers have twice the cores, and no machine is left out?

A pilot with four machines of edges comes first, on the code before those changes. It proves the plumbing, and gives figures to compare with a second pilot on the new code.

### The pilots

Each had 38 edges and 76,000 viewers. In the first, on fa53d1d2, I had made the audience and the edges follow the machines' OpenSSL configuration on version 3.6, so viewers got P-384. A handshake then cost 3 ms, and 7,212 viewers stalled.
The count is like the earlier ones: nodes have the machines' OpenSSL 3.0, with P-384 between them, and the audience has 3.6 and X25519. A segment reached half of that pilot's edges after 573 to 590 ms.

The second pilot, on 86b256ca, showed no stall in its progress lines. I gave its machines back before I had seen that a script had failed to pack their records, so it has no other figures.

### The count

On af6142c7, with 263 machines and 2,004 cores, for eleven minutes. None was left out: 222 had nine edges each, the shields had 24 machines, and twelve routers had eight cores each. The report's addresses are replaced by ones for documentation.

**The night has its first verdict at this count over TLS, and it failed:** 107 stalls, and one probe of 4,163 ms. [The manual](../docs/sizing.md#the-full-count) has the judge's figures.

| | Fifth count | Sixth count |
|---|---|---|
| Time stolen from the edges' machines at the peak | 13% | 3% |
| The audience's lateness at p99 | 28 ms | 12 ms |
| Newcomers refused | 104 | 0 |
| Stalls as the region died; all others | 11,688; 11,200 | 107; 0 |
| Start-up at p99 | 4,100 ms | 836 ms |
| Segment wait at p99.9 | 672 ms | 121 ms |

**The hosts were much quieter, and the routers had more cores, so the fall in stalls cannot be laid to the product alone.** On one machine, in alternated runs, the guests who stall [fell to between a half and a seventh](#on-one-quiet-machine).

| Phase, in ms | The limit | Half | 90% | Last | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| A segment, until each edge has served it: 590,000 viewers | 105 | 426 | 573 | 703 | **Waiting.** 12% computing, 9% in the kernel, none on disk, 3% stolen, 75% idle | Not traced |
| The same with 3.9 million | 105 | 442 | 516 | 767 | **Waiting.** 20% computing, 16% in the kernel, 3% stolen, 60% idle | Not traced |
| 1.33 million viewers of a lost region play again | 1,500 to 2,100 | 1,147 | 2,228 | 4,532 | Mostly **waiting** for round trips and their next segment: 23% computing, 16% in the kernel, 2% stolen, 60% idle | Slower machines. The two with stalls were 3 and 20% idle, with fewer viewers than the rest and under 5% stolen |
| The region's edges return, until ready | 280 | 794 | 1,653 | 3,910 | **Waiting** for shields, whose threads waited 1.4 s a second for a core. One of their machines was 1% idle, and the edges' were 65% | The same |

| A single request, in ms | The limit | Typical; slowest 1%, with 590,000 viewers | With 3.9 million |
|---|---|---|---|
| Start-up | 75 | 258; 333 | 262; 1,343 |
| A playlist | 70 | 106; 139 | 109; 147 |
| A segment | Under 1 | 6; 46 | 3; 30 |

The shares of time are of all the edges' machines. Half of the lost region's viewers were back sooner than the limit that we had counted, which came from 93 viewers on one machine, so that limit is too high.
Earlier counts overstated an edge's start by up to a second, as the sampler noticed a process only at the next whole second. So the fall from 1,589 ms is partly or wholly that.

**What it says.**

- **A segment's way fell from 655 ms to 442, but one machine needs 253.** From the commit to an edge took 80 ms, where it had taken 290. An upload still took 145 to 165 ms on average, as before.
  The leader's thread was 60 to 73% busy with 667 sites, and [pipelining](pipelined-commits.md) stops at 60%. That it was mostly off is inferred from those two figures. An origin took 0.83 cores, where it had taken 0.71.
- **The late probe** was at an edge that had started 1.6 s before it logged late fills. The shields were making its region's handshakes with P-384, and their fills took 310 ms on average. Edges logged late fills 294 times, and the bitrate stayed at about 93% for the last 25 s.
- **The guard on places in use** was missed with no refusal at all. The crowd at the last site was sent on to other sites, and the judge then takes the share in use. I left the judge alone.
- Two origin fetches with no fault came again, and were again not traced.

**What stands in the way,** in order: the handshakes of a region's return at the shields; those of its loss on the slowest machines, which pay for both ends; and the leader's one thread, which keeps the quicker commits from a large fleet.

## On one quiet machine

fa53d1d2 and 86b256ca in turn, three runs each, on a Zen 3 virtual machine of 32 cores. Several measurements ran side by side, each on five to ten cores of its own.

| | Aim | Before | After |
|---|---|---|---|
| Regions 70 ms apart, 51 channels, median ms: a segment is acknowledged | | 165; 170; 183 | 120; 116; 123 |
| Its playlist is | | 319; 324; 334 | 209; 207; 208 |
| The same under `tidewave push` | | 336; 336; 325 | 126; 126; 125 |
| A blocking reload has fetched it | 210 | 517; 519; 535 | 187; 187; 192 |
| A polling player has | 300, then 210 | 597; 581; 611 | 253; 242; 261 |
| That at p99 | 800 | 753; 722; 766 | 345; 350; 370 |
| The same with 256 tiny channels, median | | 655; 688; 681 | 458; 450; 442 |
| The kick-off, publish to fetched, median | | 68; 70; 70 | 41; 43; 41 |
| That at p99 | 150 | 393; 426; 401 | 401; 401; 100 |
| An arriving TLS viewer, µs of an edge | 400 | 672; 746; 848 | 720; 661; 704 |
| Joins for each core second, where nginx had 1,527 to 1,755 | | 1,403; 1,327; 1,315 | 1,318; 1,336; 1,397 |
| The audience's cores in that failover | | 1.43; 1.49; 1.60 | 1.27; 1.33; 1.35 |
| Guests who stall, of 9,000 | 0 | 4,161; 3,724; 3,586 | 1,772; 496; 486 |
| Viewers who stall on a slow machine, of about 13,000 | 0 | 6,127; 10,263; 11,818 | 0; 0; 0 |
| Unpublished segments in 6 s: 256 full channels on ten cores | 0 | 3,932; 3,457; 3,814 | 2,005; 2,516; 2,505 |
| 256 with low latency, on six | 0 | 4,071; 4,183; 4,046 | 227; 256; 588 |
| 512 tiny ones, on six | 0 | Nothing was published | 1,318; 1,600; 900 |

These had the machine to themselves, with c13e4297 in place of 86b256ca:

| | Aim | Before | After |
|---|---|---|---|
| 256 full channels, `bench-fleet --sites 1 --seconds 6 --distance 0 --bytes 100`: unpublished segments | 0 | 2,235; 1,176; 594 | 0; 0; 0 |
| Upload to published at p99, ms | | 9,175; 8,257; 5,505 | 114; 104; 106 |
| The leader's loop, % | 60 | 75; 80; 76 | 92; 91; 90 |
| Start-over from disk, Gbit/s a core, as the median of three passes | 8 | 4.7; 5.0; 4.8 | 7.9; 7.9; 7.0 |
| nginx beside it | | 19.6; 19.6; 18.0 | 18.0; 18.0; 18.8 |

So 256 channels now hold where they did not, but with almost nothing to spare. The runs after the change took 25 s longer in all, and I did not find out in which part.

**What it cost.**

| | Before | After |
|---|---|---|
| An idle edge, in cores, beside 51 channels and distant origins | 0.028 | 0.036 to 0.043 |
| Entries a second there, and the leader's loop | 13; 14% | 61 to 64; 21% |
| `shield-links --small`, publish to fetched at p99, with no stall | 1,180; 885; 1,194 | 2,097; 1,245; 1,114 |
| Failed uploads with 256 full channels on ten cores, as the newest are now refused | 12,248; 11,762; 11,692 | 59,883; 47,423; 34,865 |

Every cache applies every entry, which is the likely cause of the first row. The third may be a real loss on full links, and three runs do not settle it.
The benchmark of joins also settled at a lower rate in five of six runs, with the core 30 to 39% busy and not 57 to 65%. It lowers its rate until nobody is refused, so an edge may now refuse a stream of brief visitors sooner. That was not traced.

**What stands in the way.**

| Aim | The measurement |
|---|---|
| 210 ms for a polling player | A blocking reload has the segment at 187 ms. A poll adds half of a [proof](proof-for-every-answer.md) and a pause, about 60 ms |
| 150 ms at the kick-off's p99 | It is the one round in forty at which the leading origin is killed, which takes about 400 ms or, by luck, nothing |
| 400 µs for an arrival | [What is left](tls-handshakes.md) is libssl and the kernel. The 11 to 15% that were gained on Zen 4 do not show here |
| More channels | [Deciding and decoding facts](origin-loop.md) is a third of the leader's one thread, and allocation a sixth |
| 1.5 times nginx by default | [69% of a tick](edge-core.md) is the kernel's |
