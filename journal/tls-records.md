# Who encrypts a viewer's bytes

## The problem

A full-size viewer takes 948 KB every 2 s, so with TLS an edge core is a cipher and a copy. Debian's OpenSSL 3.0 has no VAES
code, writes one record at a time, and keeps most of the 18 KB that nginx needs for an idle connection. We wanted to leave
the protocol inside the library unless something else won by over 15%.

## Options

Viewers per core, median and range of three alternated rounds of `tidewave bench`, over loopback with BBR. Rounds vary by
10 to 20%. Zen 3 has VAES but no AVX-512. The Xeon has both, and its other cores were busy.

| Design | Zen 3, full size | Zen 3, 1/100 | Xeon, full size |
|---|---|---|---|
| `SSL_write`, a send for each record | 1,536 (1,470 to 2,039) | | |
| `SSL_write` into a buffer, batched and corked | 2,236 (1,758 to 2,255) | 34,558 (28,977 to 34,588) | 3,296 (3,189 to 3,449) |
| The same, with ipsec-mb as an OpenSSL provider | 2,274 (2,070 to 2,440) | 38,184 (30,956 to 38,737) | 3,601 (3,467 to 3,780) |
| Own records, OpenSSL 3.0's cipher | 2,856 (2,778 to 3,343) | 47,669 (47,145 to 51,665) | |
| Own records, ipsec-mb | 3,114 (2,809 to 3,284) | 51,061 (49,367 to 58,532) | **4,566** (4,462 to 4,667) |
| Own records, own VAES cipher (removed) | 3,752 (3,007 to 4,285) | 55,376 (44,662 to 64,794) | |
| Own records, libgcrypt (a later series) | **2,988** (2,846 to 3,321) | **49,449** (48,009 to 54,124) | |
| Kernel TLS | Not measured: the kernel was built without it | | |

The provider is in commit bb43044, and was removed in the next.

## Decision

Own records for TLS 1.3. With the same cipher they beat the provider by 27 to 37%. OpenSSL copies each record into its own
buffer and then out to ours, while we seal from the cached segment straight into the send buffer. Memory settles it:
freeing OpenSSL's state after the handshake leaves 4 to 6 KB a viewer.

The price is about 200 lines of protocol: key updates, alerts, padding and the record limit. OpenSSL gives the secrets only through its key
log, and has already sent the ticket under the server's secret, so we count its records to find our first sequence number. A client that
asks for small records stays with OpenSSL.

### TLS 1.2 followed, for memory

Left inside OpenSSL, an idle TLS 1.2 viewer took 14.3 KB, against 13.8 KB in nginx 1.22 and 21.0 KB in nginx 1.31. The same library
cannot give half of its own figure, so TLS 1.2 now leaves it too, and takes 3.4 KB (one round each, Zen 5). That took about 80 lines,
because we offer only AEAD suites, and the master secret and both randoms have public getters. Framing and alerts are shared with TLS 1.3.

OpenSSL has by then sealed Finished with a random explicit nonce, and ours count from 1. The chance that the two meet is at most 2^-40, for a
connection that reaches the record limit. At that limit the first version only stopped writing, so the viewer waited on an open socket. Its test
saw the record layer alone. The limit is now an option, so that a test can reach it with real clients.

### What stays in memory

We wipe our keys, but OpenSSL 3.0 frees a connection without wiping TLS 1.3's first traffic secrets. After 50 connections had closed, those of 18 were still in an
edge's memory, and no TLS 1.2 master secret was. We had suspected our decoding of the key log. A version that made no copies left 34, each with the
exporter secret, which we never decode. We changed nothing: the same memory holds the private key and the ticket keys.

### The machine's policy

We set our versions and ciphers on each context, and that silently replaced the operator's: with `MinProtocol = TLSv1.3` an edge still spoke
TLS 1.2. We now keep only what both lists allow, in our order. Taking the machine's list as it is would admit CBC suites, which our records do not do.

In FIPS mode libgcrypt refuses to encrypt under a nonce that it is given, so on Zen 3 the first reply would have ended the process. That was seen with
`LIBGCRYPT_FORCE_FIPS_MODE`. OpenSSL's cipher is now used there. It is also used when OpenSSL itself is in FIPS mode, which is untested: Debian 12 has no such provider.

## The cipher on Zen 3: we wrote one, and took it out

We assumed that ipsec-mb covered VAES. Version 1.3 uses it for GCM only with AVX-512. On Zen 3 the lead over nginx was then
1.4 to 1.55, with over half of the time in user code, nearly all of it the cipher. So commit 9379831 added an AES-128-GCM of our own.
It brought the full-size figure to 3,255 (3,179 to 3,763), 1.9 times the best peer, and an idle viewer to 2.1 KB.

We removed it in ed1ce34. It matched OpenSSL at every record size, but that shows right answers, not the absence of leaks, and nobody
outside had reviewed it. An operator should not have to trust a home-made cipher, and it would get no one else's fixes.
Then we timed the libraries, three runs of 100,000 records each, in ns a record:

| Zen 3 | 16 KB | 1 KB |
|---|---|---|
| OpenSSL 3.0 | 4,272 (4,236 to 4,371) | 563 (561 to 571) |
| ipsec-mb 1.3, AVX2 | 4,049 (4,014 to 4,168) | 300 (297 to 302) |
| **libgcrypt 1.10** | 3,367 (3,346 to 3,375) | 355 (351 to 361) |
| Our own, in an earlier test where OpenSSL took 4,208 | 2,236 | |

libgcrypt has VAES for the counter mode, and wins by 17 to 21% on the full records that carry nearly all bytes. We kept it for
processors with VAES alone. On the Xeon ipsec-mb takes 1,263 ns against OpenSSL's 3,234, and stays. The three libraries were not
compared end to end in one series, and the rows of the first table differ by less than their noise.

The price: the ratio at full size fell from 1.9 to 1.5, and an idle viewer grew to 6.1 KB. Not all of that fall is the cipher. Our figure fell
by 8%, and the best peer's was 17% higher in the later series. At the real cadence the ratio fell from 2.1 to 1.3, and eight cores from 6.8 times one core to 5.9.

## The size of a batch

On Zen 3, 48, 128, 256 and 1,024 KB gave 3,587, 3,950, 3,350 and 3,914, inside each other's ranges or nearly. Eight more rounds put 1,024 KB
4% ahead of 128. Twelve rounds of it beside the peers then gave 3,298 (2,563 to 3,573) and a ratio of 1.93, against 1.92. We kept 128 KB.

A batch is never larger than the socket's free room (`SO_MEMINFO`). Otherwise each slow reader would hold a whole sealed batch.

## Sending: nothing more to gain

Viewers per core at full size, three alternated rounds. The Xeon's other cores were busy. We kept none of these.

| Change | Zen 3 | Xeon |
|---|---|---|
| **None** | 3,160 (3,008 to 3,162) | 5,317 (4,796 to 5,640) |
| `SO_SNDBUF` of 4 MB asked for | 3,032 (2,659 to 3,142) | 5,461 (4,182 to 5,682) |
| `TCP_NOTSENT_LOWAT` of 128 KB | 2,986 (2,796 to 3,093) | 5,405 (4,383 to 5,406) |
| Batches of 16 KB | | 4,760 (4,579 to 4,780) |
| Batches of 512 KB | | 4,839 (3,781 to 4,845) |
| Sealing into fresh huge pages and splicing them, with no copy | | 4,097 (3,982 to 4,264) |

We expected the last to win, and it lost 23%. Our reading, not profiled: lent pages can never be reused, so each is zeroed and written
outside the processor's cache, while the copy reads a buffer that is still in it.

A second attempt was made on a busy Zen 5, with 600 connections and 3 s a round. Its profile put 25% of the time in the cipher, 11% in taking and zeroing socket
pages, 5% in the copy, 6% in setting BBR's timers, and 25% in soft interrupts, which are the receiver's TCP and those timers. We kept none of these either.

| Change | Rounds | Viewers per core |
|---|---|---|
| **None** | 6 | 7,878 to 9,154 |
| `MSG_MORE` for the cork, and asking for the socket's room less often | 2 | 6,969 and 7,487 |
| The same with batches of 32, 48 or 64 KB, hoping that sealing would outlast a pacing gap and save its timer | 2 each | 7,275 and 7,302; 7,905 and 8,714; 8,110 and 8,799 |
| The same with 512 KB | 2 | 9,025 and 9,046, which the next row did not confirm |
| Batches of 512 KB, corked | 4 | 7,810 to 8,820 |
| Gathering requests for 4 ms | 6 | 8,263 to 9,133 |
| Sealing into a reused ring of 64 MB of huge pages, and splicing it | 2 | 8,741, and a round with corrupt records |
| The same with 8 MB, to stay in the cache | 2 | Corrupt records in both |

The ring overwrote pages without asking, to find the most that such a design could give. Large enough to work once, it gained nothing. Waiting for the acknowledgement would not
make it safe, as the queue of a receiver on the same machine still refers to the pages. On a network they stay in flight for a round trip, and so leave the cache
anyway. `MSG_ZEROCOPY` says when pages are free, but loopback copies them, so it can only be judged on a network card. (These three points are reasoned only.)

The cipher has nothing left either. On Zen 5, in ns for a 16 KB record out of 13 MB of segments, three runs within 5%:

| ipsec-mb 1.3 | With input and output aligned | With the next record prefetched | OpenSSL 3.6 | libgcrypt 1.12 | libgcrypt 1.10 | OpenSSL 3.0 |
|---|---|---|---|---|---|---|
| **672** | 700 | 706 | 662 | 949 | 2,621 | 2,682 |

On Zen 3, libgcrypt 1.12 in place of Debian's 1.10 gave 3,053 viewers against 2,715 in one series of four rounds, and 2,924 against 3,093 in the next.

## Handshakes

They run on the loop, behind established connections, one step a round. Worker threads would only move the cost to a core
that another loop has (reasoned only). Begun handshakes go first, and a client that has already left gets none.

**"Five times slower than nginx" was our benchmark's client.** The test machine's OpenSSL configuration lists
`P-384:P-521:P-256:X25519`. We had read that as the server insisting on P-384. It does not: with `openssl s_client -groups`, a client that
sent an X25519 key got X25519, and one that sent P-256 got that, with no second hello. Our own load reads the same configuration, so it sent
P-384, which no browser does. The newer nginx has another OpenSSL with its own defaults, so the two were not doing the same work. With the group fixed by
`--measure handshakes --group`, Tidewave and nginx on the same library are level. We changed nothing in the server. It could ask a P-384 client to
start again with X25519, but that overrules both the client and the operator, and costs a round trip (reasoned only).

**The gap to nginx 1.31 may be the library.** Joins per core second in three rounds, with our program also run unchanged on OpenSSL 3.6. The tests
of TLS and HTTP/2 pass on that too. The ranges overlap, so this is a hint.

| | Tidewave, OpenSSL 3.0 | Tidewave, OpenSSL 3.6 | nginx 1.22, OpenSSL 3.0 | nginx 1.31, OpenSSL 3.6 |
|---|---|---|---|---|
| Zen 3 | 1,471 (1,399 to 2,105) | 1,942 (1,739 to 2,299) | 1,351 (1,316 to 2,247) | 1,653 (1,613 to 2,564) |
| A busy Zen 5 | 2,985 (2,532 to 3,390) | 3,333 (2,632 to 3,448) | 2,817 (2,740 to 3,077) | 3,077 (2,740 to 3,226) |

**"A sixth got no reply" did not repeat.** With P-384 and a core a third busy, all 2,000 were answered in 4.2 s, 1,831 of them with a
refusal, as the processor was full. With half of the core taken away, all were answered in 11 s. `h2load` counts a refusal as a
failed request, which may be what was seen. The benchmark now counts the two apart.

**Deriving secrets.** By profile, the key exchange and the signature are under half of a handshake on OpenSSL 3.0. Most of the rest looks up algorithms by name, and allocates.
The server's side of one, in memory, on a busy Zen 5, alternated 1,000 times:

| | µs |
|---|---|
| As it was | 355 |
| A provider of our own for TLS 1.3's key derivation, with one HMAC kept ready | 326 |
| That, and no key log (5d1b6ed): the provider sees the secrets | 301 |
| The provider, and no ticket. Viewers who fail over need one | 292 |
| The provider, and one group, one signature algorithm, or kept buffers | 321 to 336 |

**159d399 took it out again:** 15% of a handshake does not justify a key schedule of our own, and the provider leaked under ASan. A handshake of our own is out for the same reason.
Joins per core second on Zen 3 **with the provider**, four alternated rounds each:

| | Tidewave | On OpenSSL 3.6 | nginx 1.31, OpenSSL 3.6 | nginx 1.22, OpenSSL 3.0 |
|---|---|---|---|---|
| Small segments | 1,943 (1,786 to 2,020) | 1,964 (1,575 to 2,105) | 1,907 (1,587 to 2,105) | 1,837 (1,600 to 2,000) |
| Full-size, on another machine | 1,999 (1,818 to 2,222) | | 2,427 (1,905 to 2,532) | 1,855 (1,626 to 2,020) |

So it was level in one series, and 0.82 in the other, where Tidewave's edge is also charged for fetching and checking the stream. 919eca0 refuses most of such a burst, so its figure does not compare.
Without it, three rounds on a busy Zen 5 gave 1,786 (1,709 to 2,041) against 2,326 (2,326 to 3,030) for nginx 1.31: **0.74** (0.67 to 0.77), so the goal is missed.

## Other processors

Commit 20efd2d's code was built for arm64 with Debian 12's cross compiler and arm64 packages, with no change, and run under `qemu-aarch64` 7.2.
The x86-64 program ran under `qemu-x86_64 -cpu qemu64`, which has no AES-NI, AVX or SSE4. On each, a tree of six nodes took a stream from ffmpeg,
and curl fetched a segment with the right checksum over HTTP/1.1, HTTP/2, TLS 1.2 and ChaCha20. On each, 78 of the 79 tests of `net` passed.
The other reads `TCP_INFO`, of which that emulator passes on 4 bytes out of 104. The unit tests of `base`, `hls`, `timeline`, `steering`, `cache`, `ingest`,
`origin`, `shield`, `edge` and `config` passed on arm64 too. Emulation says nothing of speed, or of arm64's weaker ordering of memory.

## What went wrong

- Three series of comparisons measured nothing. The variants were chosen by a wrapper script, but the benchmark starts the program named
  in `nodes.json`. We believed a 10% "gain" from them, and noticed only when a send for each record tied with the best design.
  Put a variant that must lose into every comparison.
- In one of three rounds of `--measure joins` with TLS, the edge refused newcomers at about two thirds of its core, so that round gave no figure.
- The 2x goal at full size was missed: 1.3 to 1.8 on Zen 3 from series to series, 1.4 on the Xeon and 1.5 on Zen 5. On the last two OpenSSL 3.6 gives the peers VAES too.
  Over half of what is left is the kernel. Kernel TLS with a network card that encrypts is the next thing to try.
