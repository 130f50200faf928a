# The figures of 0.5.0

**Both aims were missed.** The default admits 1.21, 1.16 and 1.27 times what nginx carries, where the aim was 1.7. The direct transport admits 1.85, 1.68 and 2.00 times, where it was 2.5 with no round under 2.

[The figures before these](default-transport.md#the-climbs) had flaws. Two climbs were cut off, none reached nginx with our XDP program, and a weak round of nginx gave the direct transport a 2.73.
The edge's waiting request had also been rewritten since (a6588297), and not timed. So all was measured again on f63ea38a, with no change to the benchmark.

The machines were Zen 3 virtual machines of 32 cores, with Linux 6.18 and no physical card. They ran nothing else, but their hosts had other tenants. nginx was conda-forge's 1.31.1, on OpenSSL 3.6.5.

## The climbs

`climb` is [the roofline's](edge-roofline.md#the-climbs), with `--busy` 0.76 for nginx, 0.58 for 0.4.0 (1c8a964f) and 0.68 for the others. None was cut off or repeated. The benchmark can lend nginx the XDP program, but not the socket filter.
The runs are in their order. Each step has the viewers, how busy the core was in %, and a segment's mean in ms. The step that counts is starred: the last that held, with segments at most a tenth slower than when idle.

```text
Round 1
0.4.0      idle 162 | 891,62,160 936,63,162 983,54,162 1032,71,164 *1083,74,163 1138,76,164 refused
default    idle 157 | 919,64,162 965,68,163 1013,66,164 1064,61,163 1117,68,164 1173,72,167 1232,80,169 *1293,82,169 1358,84,166 refused
nginx      idle 161 | 919,82,165 965,87,162 1013,75,162 *1064,79,163 1117,99,196 1173,100,274 fell behind
direct     idle 159 | *1979,77,162 2078,83,164 refused
nginx@xdp  idle 168 | 1056,78,167 1109,81,166 1165,85,167 1223,89,167 1284,95,179 1348,100,209 1416,100,260 1486,84,169 1561,90,171 1639,92,169 *1721,95,169 1807,100,239 1897,100,446 fell behind
Round 2
nginx@xdp  idle 161 | 1212,76,164 *1272,90,168 1336,99,315 1403,100,463 stalled
direct     idle 155 | 1640,62,160 1722,61,160 1808,62,159 1898,78,160 1993,78,160 2093,65,161 2197,75,162 2307,72,161 *2422,78,161 2544,81,162 refused
nginx      idle 162 | 1021,69,167 1072,73,164 1125,75,164 1182,78,163 1241,81,164 1303,87,169 1368,91,169 *1436,93,169 1508,100,190 1584,100,261 fell behind
default    idle 157 | 1193,59,161 1252,63,160 1315,65,160 1381,70,164 1450,71,166 1522,73,164 1598,77,164 *1678,81,164 1762,93,234 refused
0.4.0      idle 158 | 815,54,161 856,57,164 898,59,162 943,50,161 990,53,162 1040,54,161 1092,55,162 1146,59,161 1204,62,162 1264,65,163 1327,66,162 *1394,72,168 1463,76,166 refused
Round 3
0.4.0      idle 156 | 983,55,157 1032,57,156 1084,59,157 1138,63,158 1195,66,158 1254,69,161 1317,70,164 *1383,75,163 1452,75,162 refused
default    idle 153 | 1290,64,158 1355,67,159 1423,68,159 1494,73,164 *1569,75,164 1647,91,171 1729,100,1010 refused
nginx      idle 164 | 1016,68,167 1066,70,163 1120,74,163 1176,76,161 *1234,80,162 1296,100,255 fell behind
direct     idle 158 | 1941,65,164 2038,66,167 2140,71,165 2247,71,165 2360,76,165 *2478,80,166 2602,83,166 refused
nginx@xdp  idle 169 | 1205,71,165 1265,72,163 1329,77,164 1395,80,170 1465,84,170 *1538,86,168 1615,92,175 fell behind
```

In the starred steps the path was never late, and the load at most 55% busy. A playlist's p99 was 86 to 96 ms for Tidewave, and 49 to 72 for nginx.

- **A core's speed swings within one climb.** nginx with XDP filled its core at 1,348 viewers, and seconds later carried 1,486 at 84%. So no single ratio is good to better than about a quarter.
  The medians are 1,234 for nginx, 1,538 with XDP, 1,383 for 0.4.0, 1,569 for the default and 2,422 for direct. The default was 1.13 to 1.20 times 0.4.0.
- **The default did not refuse before it slowed down, in rounds 2 and 3.** In round 3 its core was full and a segment took a second. The benchmark names refusals first, so it does not say whether a viewer stalled. 0.4.0, which admits less, never slowed down. This was not traced.
- **What stands in the way is still [the roofline's](edge-roofline.md#what-stands-in-the-way).** A direct tick cost 780, 643 and 644 µs, over a floor of 380. For 2.5 times nginx's median, with 80% admitted, it may cost 519.
  The default's cost 1,271, 961 and 952, and may cost 763 for 1.7 times. In the roofline's profile, at 1% loss, the cipher and the kernel's copy and stack alone took 794.

## Costs, and whether the last changes slowed the edge

On another machine, the three edges of each group ran at once, on ten cores each, and changed places in each round. The host was busy in round 1. b94c155a is from before the rewrite.

```sh
tidewave bench --rounds 1 --networks path --viewers 750 --round-trips 15,25,45 --link-rates 30,80,300 --ladder 1,2.5,4.5,7  # and --http2, or --loss 0.01
tidewave bench --rounds 1 --networks loopback --protocols tls --sizes small --measure joins
```

| Group | Edge | Viewers per core, or joins per core second | A segment's p99, or a join's p99.9 wait, in ms |
|---|---|---|---|
| 1 | The default | 1,256; 1,361; 1,288 | 573; 557; 573 |
| | The same at b94c155a | 1,250; 1,419; 1,297 | 639; 639; 606 |
| | nginx | 1,022; 1,179; 1,067 | 639; 557; 541 |
| 2 | Direct | 1,600; 1,951; 1,779 | 541; 540; 540 |
| | The same at b94c155a | 1,581; 1,851; 1,930 | 541; 540; 540 |
| | Direct over HTTP/2 | 1,521; 1,699; 1,682 | 541; 541; 541 |
| 3, joins with X25519 | The default | 1,357; 1,434; 1,427 | 100; 76; 92 |
| | The same at b94c155a | 1,359; 1,381; 1,419 | 84; 92; 92 |
| | nginx | 1,482; 1,626; 1,538 | 12; 6; 8 |
| 4 | The default over HTTP/2 | 1,197; 1,327; 1,143 | 721; 557; 573 |
| | nginx over HTTP/2 | 931; 1,244; 950 | 557; 557; 573 |
| | The kernel's TCP with XDP, over HTTP/1.1 | 1,349; 1,684; 1,612 | 573; 557; 557 |
| 5, with 1% loss | The default | 1,136; 1,183; 1,333 | 590; 721; 606 |
| | Direct | 1,725; 2,071; 1,596 | 590; 590; 606 |
| | nginx | 997; 1,065; 852 | 590; 688; 655 |

No viewer stalled. **No slowing shows in these:** the new build over the old is 1.00, 0.96 and 0.99 by default, 1.01, 1.05 and 0.92 with direct, and 1.00, 1.04 and 1.01 for joins.

| Aim | Measured | |
|---|---|---|
| Direct over HTTP/2 within 10% of HTTP/1.1 | 5, 13 and 5% fewer | Met in two rounds |
| Twice nginx at 1% loss | 1.73, 1.94 and 1.87 with direct | Missed |
| 1.5 times nginx's joins | 0.91, 0.88 and 0.92 | Missed. [An earlier run](tls-handshakes.md#in-an-edge) had them level. Neither that gap nor our longer waits were traced |
| 8 Gbit/s a core from disk | 4.5, 4.7 and 5.0, beside nginx's 18.2, 17.1 and 18.5 | Missed. These are three passes of `bench/archive.mjs disk`, while rehearsals ran on other cores |
| 1.3 times nginx over HTTP/2 with small segments | 19,752, 20,138 and 20,861, beside nginx's 21,216, 20,366 and 22,249: 0.93, 0.98 and 0.93 | Missed. [An earlier run](default-transport.md#other-steps) had 1.27 to 1.33 |

The last row is from a third machine, with `--networks loopback --protocols tls --sizes small --http2 --connections 6000`. The p99.9 wait was 60 to 64 ms, and nginx's 6 to 14.

**With small segments the last changes did cost something.** On a fourth machine the new build had 18,448, 18,241 and 18,573 viewers per core, b94c155a 20,882, 19,493 and 19,680, and nginx 20,209, 19,384 and 20,986.
That is 12, 6 and 6% fewer than b94c155a, and the ranges do not overlap. It was not traced to a commit. b94c155a was itself only level with nginx, so most of the earlier lead went before it, or was that run's.

Low-latency and DASH viewers are still not in the benchmark, and the time from upload to fetch in `make run` was not measured again.

## Rehearsals under the direct transport

Each scenario got an empty `[path]` and `transport = "direct"`, and was played once with `--small`, on two cores or four. **All 44 held the five promises.**
They are all the built-in ones but `thousand-sites`, the three `night-in-regions`, and those with a `cap` or `isps`, which cannot have a path. So **no rehearsal fills a link under the direct transport.**

Six missed a guard, and were then played once on the same path with the kernel's TCP. Four missed it there by as much, so the home links cause those. The last two were not traced.

| Scenario | Guard | Direct | The kernel's TCP |
|---|---|---|---|
| `home-links-direct` | A segment's wait, p99.9 | 605 ms | 579 ms |
| `full-size-site` | The same | 1,513 ms | 1,535 ms |
| `full-size-tls` | The same | 1,534 ms | 1,559 ms |
| `share-slow-readers` | The same | 1,441 ms | 1,414 ms |
| `change-upgrade` | The same | 639 ms | Held |
| `shield-processors` | Publish to fetched, p99 | 1,147 ms | Held |

**One earlier run broke promise 5.** While the script was tried, on a busy machine and with b94c155a, two viewers of `edge-failure` stalled 2 s after their edge was paused. One run there with the kernel's TCP had no stall.
The timing is that of [`too-little-buffered`](bugs/too-little-buffered.md), in which a player has only its first segment when its edge hangs. It was not traced further.
