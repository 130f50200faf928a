# The direct transport's TCP

**The problem.** To send its viewers' TCP from its own loop, the edge needs the protocol without a send buffer or a timer for each packet. Downloads must
stay within 3% of the kernel's BBR. A prototype had shown the speed, but lacked closing, path MTU, undo, reassembly and every bound.

**The design.** `src/net/direct/tcp` is one established connection as a state machine. It is given segments and the time, and asks its owner for ranges of the
stream. Its scoreboard has one entry for a burst of up to 64 KB, until a SACK divides it, and about 1,024 at most. Connections without SACK, or with ECN, stay with the
kernel, so there is one way to find a loss: RACK.

## Download times

A segment's mean in ms, from `tidewave bench --transport direct --beside nginx` with 216 viewers. Each is one round of 12 to 14 s, five at a time on a busy machine.

| Links | Direct | nginx with BBR | Packets a tick | nginx's |
|---|---|---|---|---|
| Clean (before bursts took their final rule) | 175 | 177 | 18 | 20 |
| 1% loss | 190 | 189 | 27 | 34 |
| Shared | 414 | 417, and 462 with a late path | 37 | 33 and 39 |
| Round trips of 3, 60 and 120 ms | 227 | 233 | 20 | 28 |
| Queues of 10 ms, 15 to 500 Mbit/s, 45 and 80 ms | 384 | 826, with stalls | 63 | 40 |
| Never tuned on: shared, 60 and 150 Mbit/s, 8 to 70 ms, queues of 30 ms | 288 | 296 | 30 | 27 |

The first runs gave 591 on shared links and 344 on long ones, with refusals. The edge was then reading crowded homes as its own full link
in its estimate. So I tuned without the edge: the core in virtual time, and the kernel's BBR through a tun device in real
time, both over `path::Link` to the same model receiver. The figures below are from that model.

## How large a burst may be

| Rule | Clean | Shared | Long | Queues of 10 ms |
|---|---|---|---|---|
| The kernel, with the package's sysctls | 137 | 395 and 403 | 190 | 816 (unfinished downloads left out) |
| Half a window, as the kernel | 134 | 411 | 187 | 935 |
| Always half of the longest queue seen | 134 | 428 | 193 | 300 |
| **Half a window, until an eighth is lost; then half of the queue, for good** | 134 | 397 | 187 | 300 |
| The same, but only while the loss lasts | 134 | 412 | 187 | 364 |

A fixed time served no mix. 5 ms cost 16% on shared links against 25 ms, and tripled their sends. 25 ms took 491 ms on short queues.

A send also waits until a third of the window is free, or a sixth in recovery. A sixteenth, as in the prototype, took 23.4 sends at 1% loss against 20.5, for the same time.
A third cost 3%. Above 3% loss nothing waits: that gained 2% on shared links, where the prototype had gained 7%.

## Where it differs from Linux

| Change | Why |
|---|---|
| BBR probes the RTT only after ten seconds without a pause | In the test's model the probe held about one segment in nine for 170 to 280 ms. A pause drains the queue for nothing |
| A lone segment is probed after two round trips and 50 ms, not 200 | A playlist is one segment. Timeouts at 1% loss fell from 86 to none in 1,008 ticks |
| A tail probe in fast recovery too | Every video segment has a tail. Not measured alone |
| A retransmission's answer is believed after half of the least RTT | See below. Timeouts on shared links fell from 28 to 1 |
| Silence lowers the MSS | Linux does so only if told to |

## Bugs that tuning found

30,000 random faulty paths passed at the first try, and I took recovery to be right. But that test asks only that every byte arrives, not when.

- **A shared link with a deep queue took 706 ms, against the kernel's 528.** The least RTT had been measured behind the other download's queue. When that backed off,
  retransmissions were answered sooner, and were ignored as answers to the originals. BBR never ended its round, and kept six segments in flight for five seconds.
  Now timestamps decide where they can, and a doubtful answer still ends a round. It takes 520 ms, and the usual shared links fell from 397 to 358.
- **The test for that took 140 s for one download.** Each probe was SACKed, ignored, and restarted the timer. Only a cumulative acknowledgement does so now, as the RFC says.
- **My first fix made a spiral.** It took a doubtful rate sample over at least the least RTT. That understated the rate, which lowered the pace, and so the next sample.
  A new property test, that a download ends soon after an outage, found it at seed 236. Doubtful answers give no rate now.
- **Four seconds without a link left the MSS at 500 for ten minutes.** A size that the path has carried now gets a second try.

One limit of BBR stays. Its window follows the old round trip for ten seconds, so a path that grew from 6 to 96 ms took 3.2 s for 750 KB. The property test lets a path grow fourfold.

## Cost

A recorded download, replayed from cache with one `run()` for every two to four acknowledgements, took 65 ns for each on a clean link, 67 at 1% loss and 112 at 5%. The machine
was overloaded, and the slower runs took 100, 130 and 200. Parsing and the checksum add 42 to 61 ns. Moving a boundary for a SACK that lengthens the last one, in place of a split and a join,
brought the best run at 5% loss from 181 to 99 ns. A connection takes 1.1 KB and its scoreboard's vector, which allocates only when it grows.

## Tests

Scripted segments check each rule. Seeded model paths check whole downloads. `tcp_fuzz` plays both the peer and the owner. `path_test` puts a real socket behind a tun device
with loss, reordering, duplicates, a small MTU, a closed window and resets. Every real peer so far was Linux.

The IPv6 case with a closed window and a small MTU once hung for a minute, which looked like a bug in the core. It was the test's own handshake. Even with `nodad`, a kernel
worker finishes adding an IPv6 address, and it waits while other namespaces are set up or torn down. The client dropped the SYN-ACK (`Ip6InAddrErrors` was 1) and repeated
its SYN nine times, but the test sent no second SYN-ACK. Sixteen copies started at once all hung. The test now answers every SYN, and the case `LostSynAck` checks that.
In an edge, the kernel does the handshake.
