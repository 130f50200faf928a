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
network cards' interrupt moderation, done in the loop. Its gain did not repeat in full: the two series below put it at 13 and 25%.
It starts at 500 connections, because a few clients that ask again at once would each wait for it. Sleeping right after a round, or only once
the loop has nothing ready, made no difference (50,047 and 49,694). We kept the second, which cannot starve another port.

A later series tried two more changes at 1/100 size. Against 56,509 (51,046 to 71,241), a sleep of 3 ms gave 60,578 (52,899 to 68,399), and a
fixed `SO_SNDBUF` 74,965 (68,810 to 76,648). The second looked like a gain, and did so on the Xeon too. It was noise: 15 more alternated pairs gave
57,064 (49,069 to 66,524) with it and 58,474 (54,694 to 63,025) without. We kept neither. Three rounds can show a gain of 30% that is not there.

On a busy Zen 5 we tried two more, at 1/100 size. Viewers per core, every round:

| Change | Load | Without | With |
|---|---|---|---|
| Sleeping 4 ms, also after a single request | 12,000 viewers at the real cadence, the core an eighth busy | 85,767 and 100,094 | 97,276 and 112,656 |
| | The core two thirds busy | 116,010 and 121,704 | 108,314 and 120,440 |
| Sleeping 10 ms | The same two loads | The same | 92,282 and 116,426; 116,255 and 121,590 |
| `-O3` and link-time optimisation | Plain, four rounds | 114,045 to 138,065 | 118,073 to 135,001 |
| | TLS, four rounds | 113,129 to 139,474 | 119,850 to 149,124 |

The longer sleep would raise the figure at the real cadence by about 13%, but only on a core with time to spare. It adds no viewer to a busy edge and delays
every request, so we left it. The compiler can work only on the 9% of the profile that is our own program, and its gain is inside the noise.

## An idle HTTP/2 viewer

Browsers use HTTP/2, and there an idle viewer took 35.2 KB, against 25.5 KB in nginx 1.22 and 32.4 KB in nginx 1.31 (one round, Zen 5). The goal is
half of nginx's. Logging nghttp2 1.52's allocations showed 25.5 KB before any request: a frame buffer of 16,394 bytes, a table of streams of
4,096, two rings of 1,024 and the session's 2,928. No option shrinks them.

| Option | An idle viewer | |
|---|---|---|
| Our own framing, with nghttp2's header compression | Not built | We would own flow control and the defences against floods |
| One frame buffer for all sessions | About 14 KB, by adding up | Misses the goal, and relies on when nghttp2 reads that buffer |
| The same, and asking clients to keep no header table | About 11 KB, by adding up | nghttp2 then drops a client that fails to announce the new size |
| **Sessions take turns in one block, and keep only what is not zero** | **9.2 KB**, measured | Relies on nothing inside the library |

The last is `net/http/swapped_arena.h`. Its one rule is that the library is called only during a session's turn, and the only way to the
session's pointer begins one. Turns nest, because one viewer's request can release another's reply. We also stopped remembering
our own headers, as each second's `Date` took a place in that table. Of the 9.2 KB, 3.4 are the connection and its keys.

We later weighed deleting it, since it copies at each change of connection and hides nghttp2's memory from ASan. It stays: without it an idle HTTP/2 viewer is back near 35 KB,
above nginx's and nearly three times the goal.

## Against the baseline

The tag `baseline` already had this server, splicing and our own TLS records. It lacks the sleep, and on Zen 3 it takes its cipher
from OpenSSL. Six alternated rounds on Zen 3 and the ratio of the medians, with the ratios of earlier series:

| Cell | Baseline | Commit e32e12e | Ratio | At d7bc46f | The same, on a busier host | At 6f935ed |
|---|---|---|---|---|---|---|
| Full size, TLS | 2,486 (2,060 to 3,211) | 2,745 (2,363 to 3,034) | 1.10 | 1.13 | 1.10 | 1.18 |
| 1/100, TLS | 38,375 (28,643 to 47,320) | 46,594 (36,485 to 48,689) | 1.21 | 1.32 | 1.31 | 1.30 |
| Full size, HTTP | 6,737 (6,076 to 8,470) | 7,210 (6,356 to 8,699) | 1.07 | 1.11 | 0.90 | 1.05 |
| 1/100, HTTP | 43,813 (35,484 to 59,236) | 53,323 (45,209 to 63,317) | 1.22 | 1.18 | 0.91 | 1.25 |

With TLS, e32e12e has three rounds, as our script's time limit cut off the others. The ranges overlap in every cell, so only the repeats show a gain.

An earlier series, at commit 2648627 with [a cipher since removed](tls-records.md), gave 1.40, 1.36, 1.10 and 1.13. Its ratio to the best peer at
1/100 in plain HTTP was 1.48, 6f935ed's was 1.76, 145f103's 1.44, and the latest is 1.55. We made that path no faster in between, so the gaps show how far series differ.

Commit c924c02 against the first release, efa6436, in six rotated rounds on Zen 3. Nothing in between was meant to be faster.

| Cell | efa6436 | c924c02 | Ratio | 145f103, in four rounds |
|---|---|---|---|---|
| Full size, TLS | 2,710 (2,632 to 3,295) | 2,816 (2,563 to 3,434) | 1.04 | 0.99 |
| 1/100, TLS | 47,558 (43,407 to 56,014) | 48,617 (40,787 to 53,903) | 1.02 | 0.99 |
| Full size, HTTP | 7,512 (7,395 to 9,296) | 7,778 (7,439 to 9,207) | 1.04 | 0.98 |
| 1/100, HTTP | 58,248 (53,777 to 63,406) | 57,484 (55,187 to 62,505) | 0.99 | 0.98 |

## Eight cores

At 1/100 in plain HTTP they gave 7.8 times one core at 2648627, 5.5 at d7bc46f and 6.0 at e32e12e. One core alone measured 54,835, 69,033 and 65,741.

The benchmark spread 2,000 connections over the eight loops, too few for any of them to gather requests. We took that for the cause, and were wrong:
16,000 connections gave 49,121 (39,834 to 54,381) viewers per core, and 2,000 gave 49,939 (46,494 to 50,438). Each loop now gets 2,000 anyway, so that
like is compared with like.

## One request could end a node

Three minutes of fuzzing found what the 20 s in CI had not. Beast 1.81 asserts that it holds five bytes of a last chunk, but an empty chunked body that
arrives in pieces shows it three or four. Our release build keeps assertions, so anybody could abort an edge, also in the first release. The test that cuts a request
at every byte had no empty body. Both parsers now wait for the fifth byte (`net/http/beast_guard.h`). Turning Boost's assertions off would have
hidden the true ones too. Ten more million inputs, with a dictionary of HTTP's framing, found nothing else.

## What the machine adds

**BBR.** Without the `fq` queue it arms a timer for each packet, and in a VM that is an exit. In one profile of plain full-size
sending on a Xeon, the timers took half of the core, and Reno served three times as many viewers. Cubic could not be selected on
our machines, so the figures are for BBR, with Reno beside them. The server leaves the choice to the operator.

**Sleeping clients.** On loopback the edge's core pays for waking the load's threads, which was up to 29% of a profile at 1/100 size. The
load now polls instead, for every contender. That raised nginx from 24,292 to 37,347 and Tidewave from 32,568 to 46,051, so it did
not help the ratio. Figures from before commit bfbae37, such as those in [baseline](baseline.md), cannot be compared with later ones.

**Packets of 1,500 bytes.** With that size on loopback, full-size TLS on Zen 5 first showed a lead of 3.8 times: 4,535 against nginx's 1,190 and ATS's 1,000.
It was our tuning of the peers. Nagle's algorithm, their best setting with 64 KB packets, is their worst with small ones. Without it nginx served 4,097,
and the lead was 1.1. ATS was not run again, and HAProxy and Varnish gave 2,228 and 2,975. Tune a peer again whenever a condition changes.

**The load's key exchange.** The test machines' OpenSSL configuration makes a client offer P-384 first, and 16,000 such handshakes do not fit in the
warm-up. For the latest figures the load was built with one more line, which offers X25519 as Debian's default does. The edges were not changed.
