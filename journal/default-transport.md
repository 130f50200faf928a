# What an ordinary server gets, and the gates of the direct transport

All figures are from Zen 3 virtual machines of 32 cores, with no physical card. They are of this work without the other changes that were made beside it. [Later figures](release-figures.md) have replaced them in the manual.

## The default was slower than 0.4.0

XDP had replaced the socket filter, but goes only on drivers that have been tried, so an ordinary server had neither. The benchmark hid that, as it always named the cards. Now it does so only for `@xdp` and `@direct`.
The rule that finds redundant acknowledgements is now one header of BPF C, which both programs include. An edge with no XDP program filters at its sockets.

Separate runs differ by more than these changes. So three edges ran at once, on ten cores each, and changed places in each round. Viewers per core, with 750 viewers:

| | Round 1, on a busy host | 2 | 3 |
|---|---|---|---|
| 0.4.0 | 1,163 | 1,436 | 1,559 |
| No filter, as on an ordinary server before | 1,047 | 1,390 | 1,216 |
| **The socket filter** | 1,243 | 1,530 | 1,562 |

Its test also showed that `tidewave restart` took an automatically attached XDP program off its card: the successor looked for a capability that it had given up.

**The kernel's tick of 1,263 µs, against 935 in 06f3e5df, was most likely the machine.** The filter's and the TLS stream's code had not changed. Side by side, both with XDP, the two builds gave 1,541 and 1,462, 1,768 and 1,723, and 1,662 and 1,714 viewers per core.
Our script lost which was which, but each pair is within 6%. nginx beside them gave 1,016 to 1,125 (the lowest of each three, and the busiest core).

## The climbs

`climb` is [the roofline's](edge-roofline.md#the-climbs), with `--busy` 0.76 for nginx, 0.58 for 0.4.0 and 0.68 for the others. Each cell has the viewers, how busy the core was, and a segment's mean in ms.

| In this order | Round 1 | 2 | 3 |
|---|---|---|---|
| nginx 1.31 with BBR | 884; 86%; 170 | 1,157; 98%; 170 | 1,483; 98%; 174 |
| The default | 952; 71%; 167 | Cut off at 1,538; 75%; 164 | 1,709; 82%; 165 |
| 0.4.0 | 1,104; 80%; 166 | Cut off at 1,310; 66%; 165 | 1,389; 70%; 164 |
| Direct | 2,414; 87%; 170 | 2,304; 85%; 165 | 2,485; 78%; 161 |
| The kernel's TCP with XDP | 1,919; 84%; 164 | Not reached | Not reached |

**Both aims were missed:** direct gave 2.73, 1.99 and 1.68 times nginx, and the default 1.08, at least 1.33, and 1.15. Round 1's host was busy at first and quiet later, so its 2.73 means little.
Our time limits were too short, and no round reached nginx with XDP. Every climb of Tidewave that ended did so at a refusal, with segments at 162 to 172 ms.

## Other steps

| Step | Viewers per core | |
|---|---|---|
| Direct with conda-forge's libgcrypt 1.12 | 2,008; 2,111; 2,152 | 1 to 8% over both builds beside it. Debian 12 has 1.10, so the package does not get this |
| Direct with ticks of 1 and 2 ms, unlabelled | 1,876 and 1,865; 1,959 and 2,086; 2,055 and 2,036 | Not taken |
| HTTP/2 with small segments, before and after swapping sessions' memory less often | 24,357 to 24,053; 22,862 to 28,116; 31,127 to 31,638 | Kept, though only one round shows a gain |

conda-forge has neither AWS-LC nor BoringSSL. The transmit ring and the layout of a connection's state were not worked on: [the roofline](edge-roofline.md) says why neither can be judged here.

**Wrong guess: that HTTP/2 with small segments was at 0.7 of nginx.** That figure came from `h2load` with 60 sessions, which our edge served at 3,000 requests a second with its core 14% busy, so it measured wake-ups.
With 6,000 of the benchmark's own viewers it is 1.27 to 1.33 times nginx. Over HTTP/1.1, 2,000 sessions stalled, on 0.4.0 too, and 10,000 did not: each probably asked faster than a session may. Small segments now get 8,000.

## Rows that only the manual had

b582678e wrote these into the manual and not here. They are copied from there, and were not measured again.

| Three rounds | Tidewave | nginx |
|---|---|---|
| Direct, viewers per core at 750 viewers, HTTP/1.1 | 1,292; 2,099; 2,340 | |
| The same over HTTP/2 | 1,145; 2,085; 2,055 | Failed; 1,223; 1,197 |
| The default over HTTP/2 on loopback, with small segments | 24,053; 28,116; 31,638 | 18,733; 22,144; 23,785 |
| [TLS joins](tls-handshakes.md#in-an-edge) per core second | Refused some; 2,053; 2,023 | 1,293; 1,997; 2,025 |
| [Start-over from disk](site-pool.md), Gbit/s a core | 4.3; 4.6; 4.7 | 18.0; 19.6; 18.0 |

The manual also said that the XDP program gives nginx 1.28 times as many viewers. That was the smaller of [two rounds](direct-figures.md): the other gave 1.54. It now has both.

## The gates

The direct transport was to become the default on drivers that pass all of these. None has, so there is no `transport = "auto"`: it would choose nothing.

| Gate | State |
|---|---|
| 1. The loops hold no capability | Passed, but for `CAP_NET_BIND_SERVICE`: see [the broker](direct-broker.md) |
| 2. The rehearsals hold with it | Partly. Eight small ones held all five promises, once each: `edge-failure`, `low-latency`, `overload-capacity`, `change-upgrade`, `halve-edge-processor`, `storm-restart`, `slow-clients` and `full-size-tls`. On a busy machine three missed a guard, which was not traced: 2 of 350 refused, no viewer moved, and a wait of 1.6 s. [Later, 44 held them](release-figures.md#rehearsals-under-the-direct-transport). Nothing was soaked or run over HTTP/2 |
| 3. It refuses before it falls behind in ten climbs of ten | No. It did in these three, but slowed down in two of the four before |
| 4. Fuzzing, and other stacks | Partly. `tcp_fuzz` found nothing in two runs of 68 minutes at idle priority, with 6.6 million inputs. libslirp's connections stay with the kernel, and lwIP's should, as it offers no SACK by default. So direct has still met only Linux's TCP |
| 5. It falls back by itself | [Passed](direct-safety.md#falling-back-while-it-runs) |
| 6. A real card | No. `tests/drivers` passed once on Linux 6.1 with QEMU's virtio-net, e1000e and vmxnet3, through 10% loss, a restart and a kill. That says nothing of speed, or of what XDP does to a real link |
