# The HTTP server, and what an edge core is spent on

## One server, with an epoll set of its own

Viewers need cheap idle connections. ffmpeg needs a server that finishes requests after a reset. Two servers would have meant two sets
of limits to get right, so there is one, in three layers: a stream (plain or TLS), a protocol (HTTP/1.1 or HTTP/2, no I/O) and a
connection that moves bytes between them.

Connections are not Asio sockets. They sit in an edge-triggered epoll set that Asio watches as one descriptor. That lets the
server put handshakes behind playing viewers, and an idle connection costs 584 bytes. Asio sockets were not built: an earlier study of
small servers put them within 10%.

Timeouts are counted in sweeps, not read from a clock. A node that was paused for a minute would otherwise wake and drop everybody.
The first version took any bytes sent as progress, and a test showed that pings kept a stalled HTTP/2 client alive for ever.

## Options measured

Viewers per core on a Zen 3 VM over loopback, median and range of three alternated rounds, with BBR unless stated.

| Full size, plain HTTP | BBR | Reno, two rounds |
|---|---|---|
| **`vmsplice` and `splice` from huge pages, corked** | 9,877 (9,277 to 10,231) | 12,368 (11,604 to 13,131) |
| The same without the cork | 8,169 (8,056 to 9,747) | |
| `sendmsg`, which copies | 5,648 (5,209 to 6,716) | 7,670 (7,310 to 8,030) |

The kernel reads lent pages after the call returns, so they are never reused, only unmapped.

| 1/100 size, plain HTTP | |
|---|---|
| Waking for every request | 47,509 (46,638 to 53,525) |
| Sleeping 0.3 ms after a batch | 56,601 (55,977 to 72,056) |
| **Sleeping 1 ms after a batch** | 65,846 (59,947 to 75,774) |
| nginx 1.31 | 43,603 (38,390 to 47,389) |

We expected the parser and allocations to matter. No function of ours reaches 1% of the profile, and waking up does. The sleep is
network cards' interrupt moderation, done in the loop. Its gain did not repeat in full: the later series below puts it at 13%.
It starts at 500 connections, because a few clients that ask again at once would each wait for it. Sleeping right after a round, or only once
the loop has nothing ready, made no difference (50,047 and 49,694). We kept the second, which cannot starve another port.

## Against the baseline

The tag `baseline` already had this server, splicing and our own TLS records. It lacks the sleep and the cipher for Zen 3.

| Cell | Baseline | Commit 2648627 | Ratio |
|---|---|---|---|
| Full size, TLS | 2,331 (2,156 to 2,354) | 3,255 (3,179 to 3,763) | 1.40 |
| 1/100, TLS | 37,397 (34,623 to 45,097) | 51,029 (50,992 to 69,349) | 1.36 |
| Full size, HTTP | 7,647 (7,636 to 8,522) | 8,378 (7,996 to 9,272) | 1.10, within the noise |
| 1/100, HTTP | 46,424 (45,989 to 48,133) | 52,247 (48,651 to 60,577) | 1.13 |

## What the machine adds

**BBR.** Without the `fq` queue it arms a timer for each packet, and in a VM that is an exit. In one profile of plain full-size
sending on a Xeon, the timers took half of the core, and Reno served three times as many viewers. Cubic could not be selected on
our machines, so the figures are for BBR, with Reno beside them. The server leaves the choice to the operator.

**Sleeping clients.** On loopback the edge's core pays for waking the load's threads, which was up to 29% of a profile at 1/100 size. The
load now polls instead, for every contender. That raised nginx from 24,292 to 37,347 and Tidewave from 32,568 to 46,051, so it did
not help the ratio. Figures from before commit bfbae37, such as those in [baseline](baseline.md), cannot be compared with later ones.
