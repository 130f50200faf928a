# Fewer packets, timers and acknowledgements

## The problem

On [the realistic path](realistic-path.md) 919eca0 carried 516 viewers a core, and nginx 504. A tick left in 141 packets, each with a timer,
and 210 acknowledgements came back. The goal was twice the best nginx, with no slower downloads. **It was missed.** Paced writes reached 1.5, but
[stalled viewers and were removed](#why-paced-writes-were-removed). The sysctls and the filter remain.

## Options

Viewers per core on a busy Zen 5, where one design's rounds differ by 30%. Times are a segment's mean.

| Design | Viewers per core | Clean | 1% loss | Shared |
|---|---|---|---|---|
| 919eca0 | 516 (410 to 522) | | | |
| `tcp_tso_rtt_log = 17`, for 64 KB packets | 1,612 (1,423 to 1,800) | 174 ms | | |
| That with Reno, which has no timers | 2,010, one round | 231 ms | 1,134 ms, and 17% stalls (nginx) | 752 ms (nginx) |
| **That with BBR and the filter** | 1,897, one round | 174 ms | | |
| That with paced writes (511adf3) | 2,008 to 2,794 | 180 ms | 192 ms | 421 ms |
| nginx, that sysctl, BBR | 1,456 (1,362 to 1,531) | 174 ms | 187 ms | 407 ms |

Reno is out whatever it saves. Paced writes cost the viewer 3% on average, so they needed no switch for a busy core. On a quiet Zen 3 they gave 1,909 to 2,193
against 1,272 to 1,408 for nginx with Reno: 1.42 to 1.61, round by round. On links and a ladder that we had not tuned on (15, 60 and 90 ms; 35, 80 and
500 Mbit/s; 0.6 to 6.5 Mbit/s), one round on Zen 5 gave 1,983, nginx 1,362, 919eca0 1,477 and `baseline` 1,209, all with the sysctl.

**Paced writes.** The kernel sets a timer only if a packet waits in the socket. So the edge writes one packet when BBR's rate says that it is due, on a
1 ms tick that all connections share. Timer interrupts fell from 7,600 a second to 2,900 at 1,200 viewers. Our first version took the kernel's credit for the first
packet too, was then early whenever BBR changed its gain, and left 4,200.

BBR takes such a sender for an idle one. We expected that to correct itself once the window was full. It did not: BBR stayed in its start-up, and
lost 1.5% of packets against nginx's 0.2%. The kernel now gets whole replies while a start-up that has lost packets lasts, and the loss is 0.1 to 0.8%.

**The filter** passes an acknowledgement that covers a quarter of the window. With half, a segment took 178 ms against 171. It reads `snd_nxt`, so that it never
drops the last of a flight, and the kernel allows that only to a program whose licence string is GPL-compatible. That one program declares
`Dual MIT/GPL`; nothing else has a licence. The helper that needs no such string is for programs on a cgroup or a device, not on our own sockets.

## Further attempts

Viewers per core with 600 viewers on Zen 3, four rounds side by side on one machine. Seven of the 28 trials failed a guard, mostly by a few refusals, and are counted here.

| Design | Viewers per core | A segment's mean, ms |
|---|---|---|
| **BBR and the filter** | 982 to 1,068 | 172 to 176 |
| The same without prefetching the cipher's input | 1,024 to 1,108 | 167 to 175 |
| A filter that passes half as many | 1,027 to 1,259 | 172 to 178 |
| Reno and the filter | 1,148 to 1,291 | 234 to 240 |
| BBR at first, and Reno once a link has carried 300 KB | 808 to 902 | 239 to 244 |
| nginx with BBR | 778 to 889 | 167 to 206 |
| nginx with Reno | 921 to 1,105 | 229 to 232 |

- **Choosing by link** was to give clean links Reno's saving while the core is busy, and bad links BBR. It cost more than either, presumably because a socket that BBR has
  once had stays paced. The other order makes every newcomer on a lossy link find that out under Reno, for a gain of 15% at best.
- **The coarser filter** gained 8%, within the noise. On shared links even ours costs hls.js a few percent of its download rate, which just leaves it level with nginx. We left it.
- **Prefetching** cut the sealing of 1 MB that is not in the cache from 305 to 182 µs on Zen 5, and the cipher's share of a profile by a quarter. It does nothing on Zen 3. Prefetching only some lines was worse than none.
- **The filter slowed slow start**, by about 60 ms for a newcomer's first segment. It now passes all until 1,024 segments have been sent. Passing all while the window is three quarters full won back only a third of that.

## What stands in the way

The edge's core at 500 viewers, by a profile on Zen 5:

| Share | Work | nginx |
|---|---|---|
| 23% | Entering and leaving interrupts | The same |
| 19% | Bringing 163 acknowledgements a tick as far as the filter, and freeing them | The same |
| 19% | System calls, mostly sending; half of it takes and zeroes pages | More: it also reads a file |
| 10% | The acknowledgements that pass | All pass |
| 6% | Sending from BBR's timers | The same |
| 13% | The cipher | The same |
| 10% | Everything else in Tidewave | |

Over three quarters is the kernel, and the rows that nginx shares add up to 61%. If Tidewave's own code and the cipher cost nothing, it would gain a factor of 1.3,
and still be short of twice nginx. The viewer's TCP decides how many acknowledgements there are. XDP would drop them sooner, but on this path it runs on the forwarder's core, so its gain would be false.
That and `MSG_ZEROCOPY` need a real card to be judged.

## Why paced writes were removed

Two loaded runs had single ticks of 2.9 and 3.7 s, with the core 63 to 70% busy. They limited Tidewave to 1,696 viewers with no stall, against nginx's 2,040.
Sampling every socket with `ss -ti` showed the cause. BBR's estimate fell from 26 to between 1.6 and 3 Mbit/s in one step, mostly just after one or two retransmissions, and took
2 to 6 s to return. Nearly every sample of a sender that paces itself is marked as limited by the application, and such a sample does not renew BBR's
maximum. After ten round trips the next unmarked sample replaces it, however bad.

To tell the pacing from the filter, we paused the path for 150 ms every 3 s under 500 viewers, for two runs each on a busy machine.

| | Connections whose rate fell under 8 Mbit/s | A segment's p99 |
|---|---|---|
| Paced writes and the filter | 9 and 6 | 770 and 1,802 ms |
| The filter alone | 0 and 0 | 819 and 786 ms |
| Neither | 0 and 1 | 836 and 705 ms |

The edge refused or lowered viewers in five of these runs, so their loads were not equal. With the forwarder itself overloaded (42% of packets late), 23 of 1,070 rates
fell that low without paced writes too.

Handing the reply to the kernel once the rate has fallen comes too late, as BBR climbs by a quarter in eight round trips. Keeping data waiting for two round trips in ten might
work, but gives back timers, and would have been the third rule to hide the pacing from BBR. Neither was built. 3ff9fbe removed the pacing, and a test now demands that data waits in the kernel.

By reading, the filter cannot hold a connection up: it passes the acknowledgement that ends a flight and any that acknowledges nothing new, so also one that opens a window.
It was lost in every restart, though, since the exec closed its descriptor and the capabilities were gone.

## Refusals in the benchmark

For a long time Tidewave failed most rounds by refusing viewers with its core 45 to 75% busy. Its metrics, read each second, showed two causes. The benchmark added 600 viewers in 2 s, whose
handshakes filled the core, and the edge kept that low estimate for 20 s. With 150 its reading follows the meter. And a forwarder that cannot keep up is a full link, on which the
edge rightly refuses. The benchmark then saw an idle core and added still more. It now stops at a refusal. On Zen 3 the path needs a core for each 250 viewers.

Stopping at a refusal came too late for the defaults, which gave the path two cores: a round grew to 1,375 viewers and failed with its renditions lowered, and the next had 26% of its packets late.
The path now takes up to five cores, and gets no more than 250 viewers for each. On six cores of a busy Zen 5, three rounds then passed with 301 to 498 viewers, at 652 to 1,159 a core.

## Where it ended

3080af8 on Zen 3, with three benchmarks side by side, each in its own order. `docs/performance.md` has the medians. The other links were 5, 45 and 70 ms at 40, 150 and 600 Mbit/s, with 600 viewers
of 0.5, 1.2, 2.5, 4.5 and 7 Mbit/s. Nothing was tuned on those.

| Viewers per core | Tidewave | 919eca0 | `baseline` (6e578b2) | nginx, BBR | nginx, Reno |
|---|---|---|---|---|---|
| The path | 1,270, 1,211, 1,209 | 1,061, 1,052, 1,636 | 1,452, 1,271, 1,193 | 802, 1,004, 910 | 1,057, 922, 1,309 |
| Other links | 1,707, 1,573, 1,863 | 1,511, 1,571, 1,492 | 1,242, a stall, 1,589 | 1,377, 1,242, 1,353 | 1,557, 1,602, 1,386 |
| The most with no stall or refusal | Under 1,257; 1,257; 1,086 | | | 1,276, 1,252, 875 | 1,315, 1,353, 1,313 |
| Loopback, TLS | 2,501 to 3,442 | 2,567 to 2,895 | 2,297 to 2,338 | 1,720 to 2,018 | |
| Loopback, plain | 9,244 to 9,803 | 7,727 to 8,344 | 7,175 to 8,463 | 5,229 to 6,124 | |
| Loopback, 1/100 size | 51,796 to 55,940 | 50,216 to 60,056 | 40,771 to 50,581 | 34,845 to 38,248 | |

Given the sysctls, the older programs are within the noise of this one on the path. So the sysctl is nearly all of the gain, and the filter's part is not proven on Zen 3.
Tidewave never stalled in the search for the most viewers: it refused first, with its core 74 to 88% busy, while nginx ran to 100%.

**Eight cores**, with 450 viewers on each, gave 1,107, 1,071 and 1,177 a core, and one core 1,500, 1,347 and 1,463: 5.9 to 6.4 times, against the goal of 7. One-core edges side by side on the same machine
gave about 1,200, so much of the loss may be the shared caches and memory.

The other suspect was that a connection's interrupts and its loop run on different cores. Two cures were tried on Zen 5 with a preloaded library, alternately, with 450 viewers a core:

| | Viewers per core | Times one core, by medians |
|---|---|---|
| One core, measured afterwards | 1,176, 1,491, 1,457 | |
| Eight | 1,187, 1,204, 1,156 | 6.5 |
| Each loop pinned to a core | 972, 1,047, 1,204 | 5.7 |
| Pinned, and each connection given to the loop on its interrupts' core by `SO_ATTACH_REUSEPORT_CBPF` | 1,140, 1,135, 1,405 | 6.3 |

Neither gained: one program gave 976 to 1,207 in six other rounds. Pinning also made the edge refuse viewers until it was told that it still had eight cores. Neither was built in.

**The viewer**, against nginx with BBR at round trips of 10, 40 and 100 ms:

| | Clean | 1% loss | Shared |
|---|---|---|---|
| A segment's mean in ms, 300 viewers, four rounds | 198 to 210 against 205 to 218 | 250 to 262 against 252 to 255 | 389 to 412 against 397 to 416 |
| hls.js in Mbit/s, 18 players each, the core 53 to 62% busy (nginx's 67 to 75%) | 8.8 on both | 8.8 on both | 7.56 against 8.02 |
| The same with 54 players each and 300 viewers | | | 7.85 against 7.84 |

Players stalled once on nginx in each series, and never on Tidewave. Half of a shared link is just what hls.js demands for the top rendition, so players there go back and forth on both servers.

I took the 7.56 for noise, and that was probably wrong. Two more alternated rounds on quiet Zen 5 cores, 54 to 61% busy, had no stall, and 8.8 on clean and lossy links. On shared links:

| Mbit/s | 10 ms | 40 ms | 100 ms | Mean |
|---|---|---|---|---|
| Tidewave | 7.15, 7.15 | 8.04, 8.80 | 5.50, 7.01 | 6.90, 7.65 |
| nginx | 8.80, 7.15 | 8.80, 8.80 | 8.57, 8.11 | 8.72, 8.02 |

So under load Tidewave was lower in all three comparisons, most at 100 ms, and level only at light load. The cause was not traced. The filter is the first suspect, and its gain is unproven: run this without it next.
