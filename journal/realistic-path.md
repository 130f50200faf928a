# Measuring the edge on a realistic path

## The problem

Every speed figure came from loopback, where a segment leaves in 15 packets and is acknowledged at once. A rough rig with round trips put
the edge at about a fifteenth of that figure, and level with nginx. The sizing page was wrong by five times.

## The path

The test kernel has neither `netem` nor `fq`, and thousands of links would need a class each. So `tools/path` is a forwarder between two
network namespaces.

| Option | |
|---|---|
| Deliver data at once; delay, split and space the acknowledgements | The rough rig. Cheap, but it makes up acknowledgements, and the viewer has a segment before the link has carried it. That understates download times by the queue, and most for the sender that bursts most |
| **Hold data until the link has carried it, and deliver it four segments at a time** | Both ends are the kernel's TCP, so loss and SACK are real. It needs a core for each 250 to 500 full-size viewers |

The two agree on what the sender sees. With default sysctls nginx sent 144 packets and got 211 acknowledgements a tick here, against 140 and 215 there,
and carried 504 viewers a core against 502.

A competing download is computed and not sent. Real ones on 1,000 links would be 90 Gbit/s, and the usual competitor, CUBIC, may not be
selected on the test machines. It shares the viewer's queue packet by packet, and has no timeouts or slow start.

A connection is one viewer. On loopback it stands for several, but what TCP does after a pause depends on the pause.

## The meter

The edge's own clock saw 37% of what its core did under BBR with default sysctls. The rest ran as interrupts while it slept. So a process of the
lowest priority spins on the core, and counts only the gaps under 250 ns between two readings of the clock.

| | The meter read |
|---|---|
| An idle core, Zen 5 and Zen 3 | 3.3%; 0.7 to 2.8% |
| A thread that spun for 48.6% of the time by its own count, Zen 5 | 52.4% |

The idle share is the timer tick and the hypervisor. It is charged to every contender, and lowers the ratios a little.

Twice it read 19 and 24% of an idle core. We suspected the hypervisor. It was the disk's interrupt, which is bound to the last core, while others
compiled. The benchmark now leaves that core to the tree.

## What a virtual machine exaggerates

By profile, a receive interrupt or a timer costs 10 to 25 µs here, most of it in entering and leaving the guest. Bare metal was not measured.
A real host may also have `fq`, which paces all sockets from one timer. Both would raise every figure and shrink what avoiding timers gains.
The card is a `tun` device, which copies on another core what a real one reads by DMA.

## Tuning nginx

nginx 1.31 on OpenSSL 3.6, on Zen 3 under Reno, with `tcp_tso_rtt_log = 17` and 1,000 viewers. Under BBR that many overloaded the core.

| Setting | Viewers per core, each round that gave a figure |
|---|---|
| **`ssl_buffer_size 256k`, `sndbuf=2m`** | 1,105 and 1,244 |
| 64k, and the kernel's own buffer size | 1,107 and 1,369 |
| 256k, and the kernel's own buffer size | 1,321, 1,352 and 1,390 |
| 1m, `sndbuf=2m` | 1,441 |
| The first, with `tcp_slow_start_after_idle = 0` | 1,348 |

## The method in full

A *tick* is what a viewer does every 2 s: it fetches its playlist and one of the three newest segments. Ticks fall due
at a steady rate, which is raised until the edge's core is two thirds busy, and then held for 6 s. Viewers per core is
twice the ticks served per second of core time.

Each round starts each edge afresh, in turning order. Tidewave's edge stands in a real tree, with sessions, admission,
metrics and checksums on. Every byte of every reply is checked. A round fails on a wrong reply, a failed tick, one that
took over 2 s, or a bitrate under 95% of the mix's.

The edge's card cuts packets into 1,500 bytes, and interrupts its core at most every 250 µs. A viewer acknowledges every
fourth packet. On a lossy or shared link stalls are counted and fail no round, as the viewers never change rendition.

- Every edge gets the sysctls that Tidewave's package installs. Name a peer with each congestion control, and count the better.
- The peers' configurations are in `bench/`, with their fastest settings for each cell. All use TLS 1.3 with
  AES-128-GCM and an ECDSA certificate.
- A peer may keep a playlist for 2 s, checks no session and no checksum, and sends shorter headers.
- On loopback the edge is charged only its processes' time, and its core also runs the receiver's TCP.
