# A cluster took more channels than it could publish in time

**Found by:** the review of release 5c03064.

Found by: the origins' benchmark.

**How it showed.** The limit was 1,000 channels. With 510 that upload at one instant, a publish took up to 1.1 s, and the lead kept changing hands.

**Cause.** One loop on each origin carries every channel, and the limit had no relation to the deadline.

**Fix.** New channels are refused beyond `max_channels`, 256 by default, also within one record. A stored cluster keeps those that it has. Origins were not made faster.

`node bench/origin.mjs --channels 253 --isolation`, on tmpfs, with six renditions and a full window each, all uploading at one instant:

| Machine | Runs | A publish, median | p99 |
|---|---|---|---|
| 32 idle cores (AMD EPYC) | 3 | 549 to 674 ms | 632 to 776 ms |
| The same, 5c03064 | 3 | 506 to 610 ms | 583 to 862 ms |
| Three origins and the client on two busy cores | 1 | 991 ms | 1,410 ms |

So the default holds where each origin has a core, with no fault. On the two cores, repair from an empty folder took 71 s.

**With a faulty origin, at first.** `node bench/origin.mjs --channels 256 --faults`, on tmpfs. The three origins and the client shared three cores of a machine with a load average of 35 to 140, and held 580,000 to 760,000 files,
which is more than one window. The figures are the slowest publish through a sound origin, while the leader is faulty.

| Channels upload | No fault | Killed | It restarts | Paused | It resumes |
|---|---|---|---|---|---|
| Spread over the 2 s, two runs | 0.25 to 0.7 s | 0.3 s | **1.8, 3.3 s** | 0.3 s | 0.5, 0.6 s |
| At one instant, one run | **1.7, 1.8 s** | **2.6 s** | Disturbed by another test | **1.3, 1.5 s** | **1.8, 2.1 s** |

Left out are the first rounds after all three had started, 4.0 s, and one of 2.9 s in the first run, which had a low priority beside other work. The run that ended normally refused no upload. The restarted origin took
about 4 minutes to check its files, and the three cores were about 90% busy meanwhile. An emptied origin was not reached.

So the 1 s held through the loss of an origin for spread channels, and not through its return. At one instant these cores missed it with no fault, so those figures do not tell the fault's share.

**What held uploads up.** The sound origins' loops never stood still for 150 ms, and no upload took over 0.2 s to be stored or committed, while the packager waited up to 1.6 s. So uploads waited to be *read*.

| Cause | Fix |
|---|---|
| The ingest port got 2 ms of each lap of the loop, and a busy lap took 50 to 80 ms: 21 uploads were read in a quarter of a second, of 190 that came | While requests wait, it gets as long as the rest of the lap took, up to 25 ms |
| The survey of 700,000 files ran without pause, and took a fifth of the loop | It rests nine times as long as it works. While nothing is missing it comes less often in a large store: every 40 s for a million files |
| The returning origin's check took a whole one of the three shared cores | None: on machines of their own it costs the others nothing. The last run gives it the lowest priority |

| The slowest publish, spread channels, 0.7 to 1 million files | No fault | Leader killed | It restarts |
|---|---|---|---|
| Before: the two runs above, and three more | 0.25 to 0.7 s | 0.3 to 1.9 s | 1.8 to 4.9 s |
| After, four faults in a row. From the second on, two or three origins were checking their files at once | 0.1 to 0.4 s | 0.2 to 0.5 s | 0.3, 1.6, 0.6, 0.8 s |
| After, one run, the returning origin at the lowest priority | 0.2 s | 0.4 s | 0.6 s |

With all channels at one instant, three origins and the client need more than three cores have. Before the fix that took 0.7 s, and 0.9 s with the leader killed, on a quieter machine. On a busy one it took 1.2 to 1.3 s at p99 with no fault,
before and after alike, and up to 2.9 s with a full store.

**On free cores** (32, AMD EPYC), with 256 channels at one instant and a window of 6 segments, on tmpfs. These are the slowest publish in each of six runs, three before and three after the change below, which made no difference here:

| No fault | Leader killed | It restarts |
|---|---|---|
| 651 to 921 ms | 690 to 1,020 ms | 724 to 1,040 ms |

Two runs of the six missed the second. A full window was not run.

**Distant origins fell behind with no fault,** which the same load showed in virtual time. An origin had at most 64 copies under way to a peer, so at 50 ms one way it made about 600 a second, of the 768 that 256 channels need.
The limit now grows with the quickest copy to that peer, up to 384. Origins within a round trip of 16 ms keep the 64. This was not tried on real programs.

| The slowest publish in virtual time, where computing takes none. All links 50 ms one way | No fault | Leader killed |
|---|---|---|
| 64 copies at once | 3.1 s | 3.0 s |
| 256 | 1.6 s | 1.2 s |
| 1,536, and 2,048 facts in an entry | 0.73 s | 0.86 s |

The last was not kept. It takes a connection for each rendition, which are opened two at a time under TLS, and the 0.7 s of computing would come on top. With the packager near its origin, the test went from 2.9 s to 1.09 s.

**What 0.2.0 left** was `many-channels-at-once`, which [a later entry](../origin-overload.md) takes up. Only faster origins or a lower `max_channels` would end it, and a lower one would refuse channels that publish in time whenever their encoders are not in step.

**It is still open.** In virtual time, a leader that hangs adds about 0.2 s to the work. Work of 0.7 s then ends after 917 ms, and work of 0.9 s, the most that free cores took above, misses the second.
`AtOneInstantOnBusyOrigins.*` shows that, and is expected to fail.

**Test.** `ManyChannels.*`, `AtOneInstant.*` and `ServerTest.OneThatTakesHalfTheLoop*`. The survey's pace shows only in the benchmark.

**Cost.** A cluster with more channels must raise the setting, and then has no deadline for them. A large store deletes its files up to 3% later. An origin may keep up to 384 connections to a distant peer, and twice that with `priority`.
