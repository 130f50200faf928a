# Loopback figures at 919eca0

These were the manual's headline before [the realistic path](realistic-path.md). They are medians and ranges from two 32-core AMD EPYC VMs, with one
core for the edge and four for the load, under BBR.

## Beside the peers

```sh
tidewave bench --protocols http,tls --seconds 5 --rounds 6 --peer-libraries ~/current/lib \
  --beside nginx,nginx:current=$HOME/current/sbin/nginx,ats,haproxy,varnish
```

| Viewers per core on Zen 3, six rounds in rotated order | Full size, TLS | 1/100, TLS | Full size, HTTP | 1/100, HTTP |
|---|---|---|---|---|
| **Tidewave** | **2,816** (2,563 to 3,434) | **48,617** (40,787 to 53,903) | **7,778** (7,439 to 9,207) | **57,484** (55,187 to 62,505) |
| nginx 1.31, OpenSSL 3.6 | 1,787 (1,579 to 2,071) | 23,052 (18,674 to 27,849) | 5,630 (5,024 to 6,393) | 36,970 (34,433 to 39,001) |
| nginx 1.22, OpenSSL 3.0 | 1,698 (1,598 to 2,038) | 21,445 (19,580 to 25,118) | 5,425 (4,948 to 5,962) | 36,276 (34,948 to 41,705) |
| ATS 9.2, OpenSSL 3.6 | 1,744 (1,621 to 2,316) | 12,592 (11,830 to 16,819) | 4,824 (4,342 to 4,982) | 22,560 (21,885 to 25,203) |
| HAProxy 2.6, OpenSSL 3.6 | 1,096 (1,015 to 1,228) | 14,039 (11,306 to 17,440) | 3,309 (2,768 to 3,688) | 30,698 (22,410 to 34,320) |
| Varnish 7.1, TLS by HAProxy | 1,148 (1,032 to 1,448) | 11,370 (10,266 to 13,540) | 5,275 (5,020 to 5,706) | 23,515 (21,834 to 24,904) |
| **Ratio to the best peer's median** | **1.58** | **2.11** | **1.38** | **1.55** |
| To the best peer of each round | 1.26 to 1.65 | 1.62 to 2.28 | 1.25 to 1.62 | 1.39 to 1.69 |
| Goal | 2, missed | 2, met in this series only | 1.2, met with BBR only | 1.6, missed |
| The kernel's share of Tidewave's time | 55% | 60% | 93% | 80% |

The ratio depends on the machine and the load, and differs between series. In these rows the peer is the best of those that ran:
nginx 1.31 always, and on Zen 3 nginx 1.22, except at the real cadence with full-size TLS. ATS ran too at full size, except under Reno, with HTTP/2, and in
plain HTTP on Zen 5.

| Condition | Cell | Tidewave | Peer | Ratio |
|---|---|---|---|---|
| Zen 3, an earlier series of four rounds, with all peers | Full size, TLS | 2,715 (2,532 to 3,253) | 2,025 (1,664 to 2,318) | 1.3 |
| | 1/100, TLS | 43,692 (41,049 to 47,121) | 22,317 (21,400 to 28,066) | 1.96 |
| Zen 5 | Full size, TLS | 8,221 (7,853 to 8,507) | 5,669 (5,467 to 5,732) | 1.5 |
| | 1/100, TLS | 104,344 (90,334 to 117,631) | 62,492 (60,433 to 64,698) | 1.7 |
| | Full size, HTTP | 18,791 (17,081 to 19,086) | 13,158 (13,127 to 13,289) | 1.4 |
| | 1/100, HTTP | 112,008 (110,752 to 121,618) | 90,445 (85,475 to 94,457) | 1.2 |
| Zen 5 with Reno, which does not pace | Full size, TLS | 9,320 (9,128 to 10,514) | 6,126 (5,861 to 6,262) | 1.5 |
| | Full size, HTTP | 15,439 (14,922 to 19,616) | 15,276 (13,362 to 15,779) | 1.0 |
| Zen 5 with packets of 1,500 bytes, and nginx without Nagle's algorithm | Full size, TLS | 4,387 (4,141 to 4,485) | 4,097 (3,503 to 4,417) | 1.1 |
| The same with Reno | Full size, TLS | 6,994 (6,663 to 8,232) | 4,413 (4,124 to 4,472) | 1.6 |
| Zen 3, a connection for each viewer (`--measure cadence`) | Full size, TLS | 3,072 (2,394 to 3,898) | 1,897 (1,521 to 1,942) | 1.6 |
| | Full size, HTTP | 7,430 (6,955 to 8,640) | 5,745 (5,369 to 5,845) | 1.3 |
| The same with up to 16,000 viewers, our core a third busy | 1/100, TLS | 48,267 (37,987 to 53,462) | 23,305 (21,742 to 27,253) | 2.1 |
| | 1/100, HTTP | 46,856 (44,014 to 57,257) | 33,247 (32,049 to 33,806) | 1.4 |
| Zen 5 with 16,000 viewers, our core a fifth busy | 1/100, TLS | 73,501 (62,164 to 83,421) | 48,260 (45,043 to 48,877) | 1.5 |
| Zen 3, HTTP/2 (`--measure http2`) | Full size, TLS | 2,619 (2,180 to 2,736) | 1,237 (1,131 to 1,812) | 2.1 |

Reno and the packet size were set on the loopback of a network namespace. Cubic was not measured. HTTP/2 met its goal of 1.5 in each round, in one only just.

### What stands in the way

On Zen 5 a full-size tick with TLS costs Tidewave 243 µs and nginx 353, so the goal allows 176. The same tick in plain HTTP, with no
copy, costs 106 µs, of which 96% is the kernel. The cipher adds 39 µs when timed alone and about 60 in a profile, and the peers' OpenSSL 3.6 has one as fast.
That makes 145 to 166 µs before any sealed byte is handed to the kernel. So the goal needs that to be nearly free, and
[handing pages over without a copy](tls-records.md#sending-nothing-more-to-gain) was either slower or unsafe. On Zen 3 the libraries' ciphers are five times slower, and
weigh more.

At 1/100 size a request is one read and one write, and three quarters or more of the cost in plain HTTP is the kernel's. If Tidewave's own code cost nothing,
that ratio would be about 1.9 on Zen 3 and 1.5 on Zen 5.

### What is owed to loopback

- The sender's core also runs the receiver's TCP, for every contender. That lowers all figures and pulls the ratios together.
- Acknowledgements return at once, so each write leaves as its own packet. That rewards large writes, which a peer gets
  free on a congested path. Batching was worth 1.5 times here, part of which the peers recover with Nagle's algorithm.
- Loopback's packets hold 64 KB. With a network's 1,500 bytes, BBR's cost grows and nearly all of the lead with TLS goes.
- In a VM each of BBR's pacing timers is expensive. The lead at full size in plain HTTP is owed to that: see Reno.
- The cipher's speed, the missing copy of each body and the memory per viewer owe it nothing.
- 7,778 full-size viewers are 29 Gbit/s. A real edge fills its network card before its cores.

### Latency

In the first table's rounds the slowest 0.1% of ticks took 160 to 303 ms. The peers took 1 to 516 ms, and at most 100 ms in nine of ten of their rounds. Playlist
requests are held for a moment around each new segment, so that [playlists never go backwards](../docs/guarantees.md). A loop with 500 or more connections also
gathers requests for up to 1 ms.

## Cores

One process with a loop on each of eight cores (`--edge-cores 0-7`) still makes one fetch for each segment. These are from Zen 3, with nothing else
running, and 22 cores and 16,000 connections for the load. The cores were 32 to 78% busy, so the last column compares viewers per core, not raw rates.

| Cell | Viewers per core, one core | Eight cores | Eight cores are worth |
|---|---|---|---|
| Full size, TLS | 3,050 (2,877 to 3,775) | 2,385 (2,217 to 2,486), at up to 47 Gbit/s | 6.3 times one |
| 1/100, TLS | 50,842 (42,834 to 59,672) | 38,611 (36,481 to 42,338), at up to 230,000 requests/s | 6.1 times |
| 1/100, HTTP | 65,741 (61,015 to 73,580) | 49,121 (39,834 to 54,381), at up to 303,000 requests/s | 6.0 times |

The goal of 6.5 times is missed, and an earlier series gave 5.1 to 6.0. A profile at full size shows no lock, and the same shares as on one core. The whole
machine is slower when it is full: four separate one-core edges, in the first table, lose 4 to 13% against the one-core figures here. The rest is not explained.

## Memory

| An idle viewer on Zen 5, bytes | `--measure` | Tidewave | nginx 1.22 | nginx 1.31 |
|---|---|---|---|---|
| Plain | `memory` | 688 (644 to 702) | 517 (504 to 527) | |
| TLS 1.3 | `memory` | 3,529 (3,334 to 4,620) | 18,606 (14,919 to 21,450) | 22,497 (22,416 to 23,425) |
| TLS 1.2 | `memory-tls12` | 3,715 (3,692 to 4,063) | 13,996 (13,992 to 14,072) | 22,899 (22,878 to 22,903) |
| HTTP/2, which browsers use | `memory-http2` | 8,921 (8,920 to 9,409) | 25,578 (25,564 to 25,578) | 32,447 (30,622 to 32,515) |

Zen 3's cipher keeps more: there TLS 1.2 takes 5,092 (5,087 to 5,110) and HTTP/2 10,780 (10,135 to 11,682). With TLS all are under half of nginx's.

An edge with no viewers and no channel, configured for a fleet of 2,000 edges and following 40 shields, was resident in
15.6 MB and used 0.33% of a Xeon core (one run of 20 s).

## Handshakes

While full-size viewers keep one core a third busy, 2,000 newcomers connect within a second (`--measure handshakes`). On Tidewave no viewer
stalled and every newcomer was answered. When the burst fills the core, [admission](../docs/overload.md) refuses many of them.

| Key exchange | Edge | All were done in, s | Refused | Playing viewers' slowest 0.1%, ms |
|---|---|---|---|---|
| X25519, as browsers offer, on Zen 5 | Tidewave | 1.1 (1.0 to 1.1) | 0 | 33 (13 to 171) |
| | nginx 1.31 | 1.0 | 0 | 65 (61 to 72) |
| X25519 on Zen 3 | Tidewave | 1.7 (1.6 to 2.0) | 1,373 (1,350 to 1,618) | 176 (152 to 197) |
| | nginx 1.31 | 1.4 (1.1 to 1.6) | 0 | 890 (242 to 1,085) |
| P-384 on Zen 5 | Tidewave | 4.5 (4.3 to 5.0) | 1,796 (1,779 to 1,858) | 557 (516 to 868) |
| | Both nginx | | | Viewers stalled in every round |

## Joins

A plain join (`--measure joins`) is a new connection, a master playlist, a playlist and a 1/100 segment. With TLS (`--measure handshakes`) it is a full
handshake and a master playlist. nginx starts no session.

| Joins per core second | Tidewave | nginx 1.22 | nginx 1.31 |
|---|---|---|---|
| Plain on Zen 3, about 570 a second (`--busy 0.066`) | 8,103 (6,424 to 8,365) | | |
| The same at ten times that rate | 9,160 (9,127 to 12,802) | | 8,488 (7,909 to 12,399) |
| Plain on Zen 5 | 22,102 (21,761 to 22,847) | | 22,290 (21,356 to 25,575) |
| TLS 1.3 with X25519 on Zen 3 | 1,471 (1,399 to 2,105) | 1,351 (1,316 to 2,247) | 1,653 (1,613 to 2,564) |
| The same on Zen 5 | 3,704 (3,448 to 3,846) | 4,082 (3,571 to 4,545) | 4,878 (4,545 to 5,714) |
| With P-384 on Zen 5 | 580 (576 to 627) | | |

With TLS that is 0.76 to 0.89 of nginx 1.31, which has [a newer OpenSSL](tls-records.md#handshakes).

## Long playlists

`node bench/origin.mjs --channels 1 --scale 0.01 --window N` asks one edge for a rewind playlist on 50 connections, as fast as it
answers, while the stream goes on. These are three runs on the busy Xeon, in plain HTTP.

| The edge's processor time for a request, µs | 10 minutes: 300 segments, 12 KB | 100 minutes: 3,000 segments, 125 KB |
|---|---|---|
| With gzip | 7.5 (6.9 to 8.5) | 11.3 (11.0 to 11.8) |
| Without | 9.8 (8.4 to 10.0) | 25.0 (24.0 to 25.3) |
