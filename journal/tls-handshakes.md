# Cheaper TLS handshakes

## The problem

In a mass failover, handshakes fill the edges. A join over TLS 1.3 with X25519 and ECDSA P-256 cost a Xeon core 546 µs: 19% in the kernel, 8% in our own code, and the rest in OpenSSL 3.0 and the C library.
In a loop that does nothing else, the server's side takes 269 µs, and the curves are only a third of that. A quarter was the key schedule, whose two dozen steps each look algorithms up by name, under locks.
Another 7% was the key log, the only way in which OpenSSL gave us the traffic secrets: it prints each byte with `sprintf`.

## What was tried

The server's µs for a handshake in memory, on one core of a busy Xeon (family 6, model 207). Each is the median of three alternated runs' medians of 2,000, and each row adds to the one above.

| | Full | Resumed (one run) | |
|---|---|---|---|
| OpenSSL 3.0.19 | 270 | 227 | |
| A provider for the key schedule, on one `EVP_MAC` context for each thread | 256 | | Kept |
| **The provider tells the engine the secrets, so no key log is kept** | **236** | | Kept |
| The provider on OpenSSL's plain SHA-2 functions | 216 | 172 | Taken back; it is in 3fb65fbf |

With conda-forge's OpenSSL 3 in place of Debian's, one run went from 220 to 189.

**Wrong guess:** that the lookups were nearly all of the key schedule's cost. OpenSSL's HMAC allocates at each use, and a context that is kept must be keyed once more to forget the secret.
So the last row had an HMAC of our own, on functions that OpenSSL deprecates. Saving 20 µs of a join's 500 is no reason to own a cryptographic primitive, so the provider uses OpenSSL's again, and only lays out TLS's labels.
That code was written anew, and not timed again. A test compares it with OpenSSL's key schedule in 2,000 random steps. In FIPS mode the provider is not loaded, and OpenSSL keeps such connections' records.

## What was not done

| Option | Would give | Why not |
|---|---|---|
| AWS-LC or BoringSSL | 99 µs against 411, on another machine | Neither Debian 12 nor conda-forge has a current one |
| A TLS 1.3 handshake of our own on OpenSSL's curves | About 130 (reasoned) | It would parse strangers' bytes and decide what is authentic. That belongs in a well-kept library |
| Making X25519 keys ahead, in idle time | 38 less in a burst, and nothing at a steady rate | The provider would have to take over the group, its keys and the exchange |

What is left is 100 µs for the curves, 20 for the ticket, and no other item over 8.
Keeping OpenSSL's buffers through a handshake, in place of getting and wiping one for each message, gained nothing: 216 against 216.

## In an edge

The aim was 1.5 times nginx's joins, and it was missed. On a quiet Zen 3 machine, joins per core second went from 1,762 and 1,881 to 2,053 and 2,023. nginx 1.31, on conda-forge's newer OpenSSL, did 1,997 and 2,025.
In a third round, on a busy host, the new build refused joins and the old one did not. That was not traced.
