# A cluster took more channels than it could publish in time

**How it showed.** The limit was 1,000 channels. With 510 that upload at one instant, a publish took up to 1.1 s, and the lead kept changing hands.

**Cause.** One loop on each origin carries every channel, and the limit had no relation to the deadline.

**Fix.** New channels are refused beyond `max_channels`, 256 by default, also within one record. A stored cluster keeps those that it has. Origins were not made faster.

`node bench/origin.mjs --channels 253 --isolation`, on tmpfs, with six renditions and a full window each, all uploading at one instant:

| Machine | Runs | A publish, median | p99 |
|---|---|---|---|
| 32 idle cores (AMD EPYC) | 3 | 549 to 674 ms | 632 to 776 ms |
| The same, 5c03064 | 3 | 506 to 610 ms | 583 to 862 ms |
| Three origins and the client on two busy cores | 1 | 991 ms | 1,410 ms |

So the default holds where each origin has a core, with no fault. A fault on top of that load was not measured. On the two cores, repair from an empty folder took 71 s.

**Test.** `ManyChannels.*`.

**Cost.** A cluster with more channels must raise the setting, and then has no deadline for them.
