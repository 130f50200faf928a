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
| Making X25519 keys ahead, in idle time | 38 less in a burst, and nothing at a steady rate | The provider would have to take over the group, its keys and the exchange. It was [done later](#a-second-pass) |

What is left is 100 µs for the curves, 20 for the ticket, and no other item over 8.
Keeping OpenSSL's buffers through a handshake, in place of getting and wiping one for each message, gained nothing: 216 against 216.

## In an edge

The aim was 1.5 times nginx's joins, and it was missed. On a quiet Zen 3 machine, joins per core second went from 1,762 and 1,881 to 2,053 and 2,023. nginx 1.31, on conda-forge's newer OpenSSL, did 1,997 and 2,025.
In a third round, on a busy host, the new build refused joins and the old one did not. That was not traced.

## A second pass

**Problem.** At a region's loss 1.3 million viewers arrive at once. Each cost an edge 553 to 653 µs, and the audience that plays it 860 to 970. The limit was reasoned as 280: 90 for the curves, 160 in the kernel and 30 for requests. The aim was 400, and **it was missed.**

A profile of a router on OpenSSL 3.0 had 12% for the key share, about as much for the exchange, 9% for the signature, 11% for the heap and its wiping, 6% for the key schedule and 22% in the kernel. On 3.6 the ticket had 6%, without its packet.

**All figures are from a Zen 4 machine that many builds and simulations shared.** So only those of one row, or of one column in the first table, can be compared.

### Each change by itself

Microseconds in memory, with the variants alternating every 16 handshakes. Each cell has three runs' medians of about 500. Every row has the new HMAC.

| | Server, 3.0 | Server, 3.6 | Client, 3.0 | Client, 3.6 |
|---|---|---|---|---|
| None of these | 296; 344; 349 | 245; 303; 298 | 694; 819; 832 | 420; 531; 529 |
| Free lists for OpenSSL's memory | 283; 337; 341 | 222; 288; 286 | 635; 759; 766 | 373; 494; 497 |
| Key shares from a stock | 238; 279; 281 | 182; 252; 247 | 623; 750; 759 | 350; 478; 478 |
| No ticket, as at a router | 259; 306; 308 | 204; 270; 262 | 660; 805; 811 | 389; 524; 512 |
| The client verifies each chain once | 288; 347; 345 | 233; 300; 294 | 559; 691; 683 | 308; 402; 399 |
| All but the ticket, as at an edge | 226; 262; 264 | 182; 235; 231 | 469; 553; 558 | 252; 325; 325 |

- **The stock moves work, and removes none.** A loop makes 32 keys a second while nobody waits, and keeps 1,024, which is about what it takes over from a lost region. At a steady 400 joins a second it gains nearly nothing.
  It turned out that the provider need not take over the group: it lends OpenSSL's own functions, and replaces only the making of a key. Each key serves once, and is dropped after 5 minutes.
- **The free lists** belong to a running loop, so Valgrind still sees every free in the tests that feed OpenSSL bad input. In a running node AddressSanitizer no longer sees a use of such a block after its free.
- **A router gives no ticket.** Making one costs as much as resuming saves, and only the router that made it could open it. An edge still does, because a ticket puts a viewer before a crowd.
- **The audience** still checks every handshake's signature, and makes a new key for each. It now also uses the nodes' record layer, so rehearsals no longer check our records with OpenSSL's. The unit tests, curl, GnuTLS and the players do.
  With 6,000 viewers playing it took 0.35 and 0.38 cores, against 0.43 and 0.45 in the runs just before.

These were not timed alone:

- The HMAC is keyed once for each secret, and wiped once for each flight. Both used to happen at every step.
- If the first request has come with the client's last flight, the ticket waits in the kernel for the reply. Otherwise it leaves at once, as a client with Nagle's algorithm waits for its acknowledgement.
  Where no ticket follows, we now acknowledge at once for the same reason.
- A client with our record layer no longer allocates and wipes 96 KB for each flight.

### In real processes

| µs for each | 0.5.0 | Before | After | After, on OpenSSL 3.6 |
|---|---|---|---|---|
| An edge: 900 connections in 3 s, which ask once and close. The three builds ran at once | | 676; 666; 681; 621 | 579; 595; 591; 528 | 551; 573; 581; 510 |
| A router among 667 sites and 2,000 edges: 600 joins a second, in turn | 677; 694; 681 | 615; 688; 622 | 560; 570; 577 | 542; 488; 514 |

So an edge gained 11 to 15%, and a router 7 to 17%.
Rehearsals of a region's loss were too noisy to judge: 434, 645 and 765 µs an arrival before, and 487, 768, 659 and 712 after. In three more the machine could not keep up. The benchmark of joins beside nginx did not finish there.

**Wrong guess: that routing had made routers dearer** than in the third full count. Choosing among 667 sites is under 4% of a join, even when no site claims the viewer, and following 2,000 edges' figures takes 0.03 cores. 0.5.0 costs no less.
A router's cost is its handshakes. Three threads that share OpenSSL 3.0 took 194 to 233 µs for one, and three processes 168 to 194. On 3.6 that was 161 to 214 against 156 to 182. That is one run each.

### Left out

| Option | Would give | Why not |
|---|---|---|
| ECDSA nonces made ahead | 21 µs in a burst | OpenSSL mixes the message into each nonce. Without that, a cloned machine would give its key away |
| No tickets during a burst | 35 to 40 µs | Those viewers would wait behind newcomers at the next failure |
| Keeping OpenSSL's buffers through a handshake | About 2% (reasoned from the profile) | 33 KB more for each unfinished handshake |
| Waking an edge only every 10 ms | 10 to 19% of an edge with small segments, in an earlier trial | Playlists took 9 ms longer, and the audience's cost rose by as much as the edge's fell. 4 ms gained nothing. It was not tried again |

### What stands in the way

Of the 182 µs that are left in memory on 3.6, the exchange and the signature are about 65 and the ticket 40. The rest is spread over libssl and the key schedule.
A real edge pays much more for the same steps, probably because its caches are cold between a handshake's three wake-ups, and a fifth of its time is the kernel's. So 400 needs a leaner TLS library, and none is packaged.
An edge that only serves has a flat profile: 41% kernel, and no function of ours over 1%.
