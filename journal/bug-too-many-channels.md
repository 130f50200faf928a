# A cluster took more channels than it could publish in time

**Found by:** the review of release 5c03064.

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

**With a faulty origin: open.** `node bench/origin.mjs --channels 256 --faults`, on tmpfs. The three origins and the client shared three cores of a machine with a load average of 35 to 140, and held 580,000 to 760,000 files,
which is more than one window. The figures are the slowest publish through a sound origin, while the leader is faulty.

| Channels upload | No fault | Killed | It restarts | Paused | It resumes |
|---|---|---|---|---|---|
| Spread over the 2 s, two runs | 0.25 to 0.7 s | 0.3 s | **1.8, 3.3 s** | 0.3 s | 0.5, 0.6 s |
| At one instant, one run | **1.7, 1.8 s** | **2.6 s** | Disturbed by another test | **1.3, 1.5 s** | **1.8, 2.1 s** |

Left out are the first rounds after all three had started, 4.0 s, and one of 2.9 s in the first run, which had a low priority beside other work. The run that ended normally refused no upload. The restarted origin took
about 4 minutes to check its files, and the three cores were about 90% busy meanwhile. An emptied origin was not reached.

So the 1 s held through the loss of an origin for spread channels, and not through its return. At one instant these cores missed it with no fault, so those figures do not tell the fault's share. The limit was neither lowered nor
made to hold: that needs the same run with free cores, at 256 and below, and a look at what the returning origin's check costs the other two.

**Test.** `ManyChannels.*`.

**Cost.** A cluster with more channels must raise the setting, and then has no deadline for them.
