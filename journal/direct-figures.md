# The first figures of XDP and the direct transport

How many viewers does one core admit and carry, beside nginx and 0.2.0? These runs are of [work that was not released](unreleased-work.md), at bf4a59c2 unless stated. It admitted up to 80% of the processor.
[Later figures](default-transport.md) have replaced these.

## Method

One virtual machine with 32 AMD EPYC cores ran nothing else, but its host had other tenants. These eight climbs ran in this order, three times over. `OLD` is a built checkout of 0.2.0.

```sh
micromamba create -p ~/current -c conda-forge nginx
N=nginx:n=$HOME/current/sbin/nginx
climb() { timeout -s INT 135 build/tidewave bench --rounds 1 --seconds 4 "$@"; }
climb --measure capacity --busy 0.75 --edge $N                                # nginx
climb --measure capacity --viewers 417 --edge tidewave:t=$OLD/build/tidewave  # v020
climb --measure capacity --viewers 695 --edge $N@xdp                          # nginx-xdp
climb --measure capacity --viewers 625 --edge $N@reno                         # nginx-reno
climb --measure capacity --viewers 729                                        # kernel-admitted
climb --measure capacity --viewers 1146 --transport direct                    # direct-admitted
climb --measure carried --connections 1737 --viewers 938                      # kernel-carried
climb --measure carried --connections 2641 --viewers 1424 --transport direct  # direct-carried
```

The counts are fixed multiples of nginx's first result, 695. Scale them to your own.

## Every run

The figures are: most viewers at speed, busy percent, a segment's mean in ms, a playlist's p99 in ms, the path's late percent, and most viewers at any speed. After the bar is the climb's last step.
A line without figures either failed or was cut off at 135 s. If it was cut off, its last step had held, and is a lower bound at any speed.

```text
Round 1
nginx: 695 90.7 188 65.5 0.90 695 | 6 steps, last   730 viewers: the edge 100% busy, the load 41%, a segment 448 ms. it fell behind
v020: 749 75.6 177 180 0.08 749 | 14 steps, last   786 viewers: the edge 88% busy, the load 40%, a segment 192 ms. 34 ticks failed and 1564 were served: status 503 for a playlist
nginx-xdp: 887 92.8 191 73.7 0.22 931 | 8 steps, last   978 viewers: the edge 100% busy, the load 42%, a segment 511 ms. a viewer stalled: it waited 2401 ms
nginx-reno: 798 96.6 240 65.5 0.14 798 | 7 steps, last   838 viewers: the edge 100% busy, the load 42%, a segment 353 ms. it fell behind
kernel-admitted: 886 76.4 182 75.8 0.92 930 | 7 steps, last   977 viewers: the edge 95% busy, the load 49%, a segment 201 ms. 77 ticks failed and 1962 were served: status 503 for a playlist
direct-admitted: 1146 85.6 187 58.4 0.78 1146 | 2 steps, last   1203 viewers: the edge 90% busy, the load 50%, a segment 210 ms. 112 ticks failed and 2377 were served: status 503 for a playlist
kernel-carried: 938 78.0 173 67.6 1.69 985 | 3 steps, last   1034 viewers: the edge 100% busy, the load 44%, a segment 295 ms. it fell behind
direct-carried:  | 1 steps, last   1424 viewers: the edge 60% busy, the load 38%, a segment 101 ms. it delivered only 27% of the mix's bitrate FAILED: it delivered only 27% of the mix's bitrate

Round 2
nginx: 548 82.1 183 102 0.86 548 | 6 steps, last   576 viewers: the edge 95% busy, the load 34%, a segment 381 ms. a viewer stalled: it waited 2242 ms
v020: 679 75.4 180 184 0.96 713 | 13 steps, last   749 viewers: the edge 86% busy, the load 42%, a segment 191 ms. 2 ticks failed and 1608 were served: status 503 for a playlist
nginx-xdp: 845 93.8 184 56.3 0.04 887 | 7 steps, last   931 viewers: the edge 100% busy, the load 47%, a segment 321 ms. it fell behind
nginx-reno: 724 94.1 245 81.9 0.02 838 | 8 steps, last   879 viewers: the edge 100% busy, the load 45%, a segment 399 ms. it fell behind
kernel-admitted: 844 82.1 179 63.5 0.30 844 | 5 steps, last   886 viewers: the edge 93% busy, the load 44%, a segment 199 ms. 56 ticks failed and 1804 were served: status 503 for a playlist
direct-admitted:  | 2 steps, last   1203 viewers: the edge 84% busy, the load 47%, a segment 182 ms. 112 ticks failed and 2349 were served: status 503 for a playlist FAILED: 112 ticks failed and 2349 were served: status 503 for a playlist
kernel-carried: 938 83.4 172 60.4 0.70 1140 | 6 steps, last   1197 viewers: the edge 100% busy, the load 45%, a segment 1073 ms. a viewer stalled: it waited 2994 ms
direct-carried: 1424 76.3 184 69.6 1.56 1424 | 2 steps, last   1495 viewers: the edge 92% busy, the load 51%, a segment 250 ms. it fell behind

Round 3
nginx:  | 16 steps, last   1328 viewers: the edge 95% busy, the load 26%, a segment 189 ms.
v020:  | 18 steps, last   956 viewers: the edge 50% busy, the load 30%, a segment 172 ms.
nginx-xdp:  | 17 steps, last   1517 viewers: the edge 89% busy, the load 35%, a segment 178 ms.
nginx-reno:  | 17 steps, last   1364 viewers: the edge 87% busy, the load 27%, a segment 233 ms.
kernel-admitted:  | 17 steps, last   1591 viewers: the edge 70% busy, the load 31%, a segment 171 ms.
direct-admitted: 1693 70.4 176 48.1 0.05 1693 | 10 steps, last   1778 viewers: the edge 95% busy, the load 53%, a segment 404 ms. 147 ticks failed and 3517 were served: status 503 for a playlist
kernel-carried: 1320 80.2 173 38.9 0.00 1685 | 14 steps, last   1769 viewers: the edge 8% busy, the load 15%, a segment -nan ms. 0 ticks failed and 0 were served:
direct-carried: 1908 92.0 190 45.1 0.00 1908 | 8 steps, last   2004 viewers: the edge 100% busy, the load 52%, a segment 789 ms. 12 ticks failed and 3393 were served: no progress on a playlist
```

## What they show, and what went wrong

- **The machine's speed about doubled.** In rounds 1 and 2 its cores together waited 0.8 to 1.1 s for the host in each second. In round 3 they waited 0.03 s during the first four climbs, and 0.14 s during the last four. So only ratios within a round mean much, and those are rough too.
- **Starting every climb from nginx's first result was a mistake.** In round 3 five climbs began too low to end in time. In rounds 1 and 2 the last three began too high: each count at speed is the first step, or is missing.
- **0.2.0 admitted 1.08 and 1.24 times what nginx carried,** not the 0.58 to 0.74 published with it. The benchmark now charges for more of the receive path, but no run isolated the cause. Over 0.2.0, the default transport gained 1.18 and 1.24 times.
- **nginx with the XDP program carried what the default transport admitted:** 887 and 845, against 886 and 844. Its core was 93 and 94% busy, and Tidewave's 76 and 82%.
- **The lead was smallest in the quiet round.** Beside nginx's 1,328, at 95% busy, the kernel's transport carried 0.99 times as many at speed, and the direct one 1.44. Yet the kernel's had admitted 1,591 minutes before, which shows the noise.
- **Two of the direct transport's six climbs failed.** In round 2 it held 1,146 with downloads too slow to count, and refused viewers at 1,203. In round 1, given 1,424 viewers, it delivered 27% of the bitrate. That looks like lowered renditions, but was not traced.
- In round 3 `kernel-carried` served nothing at 1,769, its first step past the 1,737 connections that it was given. Its 1,685 is probably the command's limit.
- The path was late for more than the 1% that [the benchmark](../docs/benchmark.md#method) advises in two counts: `kernel-carried` in round 1, and `direct-carried` in round 2.

## Earlier runs, on like machines

| Build | Result |
|---|---|
| 05e06932: 70% of the processor, a socket filter, no XDP | It admitted 943, 975 and 1,000, beside nginx's 924, 986 and 970 |
| f1ffbe05, one round each | As costs, in viewers per core: nginx 1,046, the kernel's transport 1,714, and direct 2,339. Direct admitted 2,010 |
| The baseline, 6e578b2 | It could not be timed: today's benchmark cannot load the `cluster.toml` that it writes, which has no `admin_public_key` |

## A second series

The first had been cut short by its time limit and its fixed starting counts. So three climbs were repeated on 17a72a61, with neither: `--measure capacity --seconds 4`,
and `--busy 0.78` for nginx or `0.65` for Tidewave. Each cell has the viewers, and then how busy the core was.

| Round | nginx with BBR | The kernel's TCP, admitted | Direct, admitted |
|---|---|---|---|
| 1, on a busy host | 933; 95% | 1,276; 88% | 1,474; 79% |
| 2 | 1,254; 87% | 1,938; 83% | 2,363; 81% |
| 3 | 1,354; 95% (1,422 at any speed) | 1,904; 83% | 2,254; 80% |

Every climb of Tidewave ended at a refusal, and every one of nginx when it fell behind. Direct admits only about 1.2 times what the kernel's TCP does, where the prototypes carried 1.8 times.
