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

## What stands in the way

From profiles on Zen 5, in µs for each tick, roughly: 150 to bring 160 acknowledgements as far as the filter, 130 for receive interrupts, 130 for the
cipher (39 when its input is in the cache), 155 for sending, of which half is taking and zeroing pages, and 100 for the acknowledgements that pass. nginx pays
all of these too. Dropping acknowledgements in the driver (XDP) and `MSG_ZEROCOPY` need a real card to be judged, and were not tried.

Handshakes were not made faster. Four fifths of the edge's own part is inside OpenSSL 3.0's handshake, and nginx 1.31 has 3.6.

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

## Not settled

- On a quiet Zen 3, 144ccb7 gave 1,256 viewers a core in one round, against 955 for nginx with Reno, 874 with BBR and 1,006 for 919eca0. It failed the other two rounds with 503s:
  44 ticks at 73% busy, while 12% of the forwarder's packets were late, and 3,934 ticks (2,400 were served) at 74% busy. In that last round the three others served all, at 61 to 64% busy.
  nginx too was about a third below its earlier quiet figures, on another virtual machine, so only ratios compare.
- On an overloaded machine, with 750 viewers offered, Tidewave refused newcomers in three rounds of three, and served 531 to 690
  at 80 to 88% busy. nginx served all at 73 to 78%. The benchmark's refused viewers return with a new handshake at their next tick, which may keep the edge refusing.
- With 300 viewers beside them and paced writes, 18 hls.js players had no stall, and a mean of 8.0 Mbit/s against nginx's 8.3. With 600 to 1,300 they often did not start. In a run that
  counted their errors, 17 of 18 were refused with 503 while the core was 34% busy, and none got a 404. The forwarder was late then, which can look like a full link.
- The 404s in the edge's metrics came at the start: 30 in a run with no players, and none later. The benchmark asks for the master playlist until the channel is on the air.
