# Fewer packets, timers and acknowledgements

## The problem

On [the realistic path](realistic-path.md) 919eca0 carried 516 viewers a core, and nginx 504. A tick left in 141 packets, each with a timer,
and 210 acknowledgements came back. The goal was twice the best nginx, with no slower downloads. **It was missed: the ratio is 1.5.**

## Options

Viewers per core on a busy Zen 5, where one design's rounds differ by 30%. Times are a segment's mean.

| Design | Viewers per core | Clean | 1% loss | Shared |
|---|---|---|---|---|
| 919eca0 | 516 (410 to 522) | | | |
| `tcp_tso_rtt_log = 17`, for 64 KB packets | 1,612 (1,423 to 1,800) | 174 ms | | |
| That with Reno, which has no timers | 2,010, one round | 231 ms | 1,134 ms, and 17% stalls (nginx) | 752 ms (nginx) |
| That with BBR and the filter | 1,897, one round | 174 ms | | |
| **That with paced writes** | 2,008 to 2,794 | 180 ms | 192 ms | 421 ms |
| nginx, that sysctl, BBR | 1,456 (1,362 to 1,531) | 174 ms | 187 ms | 407 ms |

Reno is out whatever it saves. The chosen design costs the viewer 3%, so it needs no switch for a busy core. On a quiet Zen 3 it gave 1,909 to 2,193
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

## What stands in the way

From profiles on Zen 5, in µs for each tick, roughly: 150 to bring 160 acknowledgements as far as the filter, 130 for receive interrupts, 130 for the
cipher (39 when its input is in the cache), 155 for sending, of which half is taking and zeroing pages, and 100 for the acknowledgements that pass. nginx pays
all of these too. Dropping acknowledgements in the driver (XDP) and `MSG_ZEROCOPY` need a real card to be judged, and were not tried.

Handshakes were not made faster. Four fifths of the edge's own part is inside OpenSSL 3.0's handshake, and nginx 1.31 has 3.6.

## Not settled

- The most viewers with no stall, one run each on the busy Zen 5: nginx 2,040, with its core full, as it grows cheaper under load. Tidewave 1,696, with its core
  62% busy: at the next step a tick took 3.7 s. An earlier run had two ticks of 3,900 take up to 2.9 s. The cause is not known. One guess: while writes are paced, BBR's
  good samples expire, so that one bad sample can set its rate.
- With 300 viewers beside them, 18 hls.js players had no stall, and a mean of 8.0 Mbit/s against nginx's 8.3. With 600 to 1,300, on an overloaded machine, they failed
  to start in three runs, and each stalled once in a fourth. In two of those the edge had lowered its viewers with its core at most half busy.
