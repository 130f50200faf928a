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
| Own records, own VAES cipher | **3,752** (3,007 to 4,285) | **55,376** (44,662 to 64,794) | |
| Kernel TLS | Not measured: the kernel was built without it | | |

The provider is in commit bb43044, and was removed in the next. Batched `SSL_write` still carries TLS 1.2.

## Decision

Own records for TLS 1.3. With the same cipher they beat the provider by 27 to 37%. OpenSSL copies each record into its own
buffer and then out to ours, while we seal from the cached segment straight into the send buffer. Memory settles it:
freeing OpenSSL's state after the handshake leaves 2 to 4 KB a viewer.

The price is about 200 lines of protocol: key updates, alerts, padding and the record limit. OpenSSL gives the secrets only through its key
log, and has already sent the ticket under the server's secret, so we count its records to find our first sequence number. A client that
asks for small records stays with OpenSSL.

## A cipher of our own, reluctantly

We assumed that ipsec-mb covered VAES. Version 1.3 uses it for GCM only with AVX-512. On Zen 3 the lead over nginx was then
1.4 to 1.55, with over half of the time in user code, nearly all of it the cipher. A 16 KB record takes, in ns:

| | OpenSSL 3.0 | `gcm_avx2.cc` | ipsec-mb with AVX-512 |
|---|---|---|---|
| Zen 3 | 4,208 | 2,236 | |
| Xeon | 3,234 | 1,875 | 1,263 |

Writing cryptography is a last resort. We did it because the risk is narrow: one mode and one key size, made of processor
instructions with no table or branch on a secret, and a wrong byte fails at every client. A test compares it with OpenSSL at every
record size. It has had no outside review. Delete it when Debian's OpenSSL or ipsec-mb has VAES for AVX2.

## The size of a batch

On Zen 3, 48, 128, 256 and 1,024 KB gave 3,587, 3,950, 3,350 and 3,914, inside each other's ranges or nearly. Eight more rounds put 1,024 KB
4% ahead of 128. Twelve rounds of it beside the peers then gave 3,298 (2,563 to 3,573) and a ratio of 1.93, against 1.92. We kept 128 KB.

A batch is never larger than the socket's free room (`SO_MEMINFO`). Otherwise each slow reader would hold a whole sealed batch.

## Handshakes

They run on the loop, behind established connections, one step a round. Worker threads would only move the cost to a core
that another loop has (reasoned only). Begun handshakes go first, and a client that has already left gets none.
Key exchange follows the machine's OpenSSL configuration. On ours that preferred P-384, at about 3 ms a handshake, which
overloaded the benchmark's warm-up until that was paced.

## What went wrong

- Three series of comparisons measured nothing. The variants were chosen by a wrapper script, but the benchmark starts the program named
  in `nodes.json`. We believed a 10% "gain" from them, and noticed only when a send for each record tied with the best design.
  Put a variant that must lose into every comparison.
- The 2x goal at full size was missed: 1.9 on Zen 3 and 1.4 on the Xeon, where OpenSSL 3.6 gives the peers VAES too.
  Two thirds of what is left is the kernel. Kernel TLS with a network card that encrypts is the next thing to try.
