# Handshakes and transfers on other threads

## The problem

At [full count](full-count.md#a-regions-return) a region's return stalled 799,000 viewers. A returning shield takes about 1,400 connections at once. A handshake costs it 4.9 ms with P-384, which those machines' OpenSSL preferred,
so it owed 6.9 s on the loop that also streams the timeline. That loop also received, hashed, encrypted and sent every segment, so a shield carried 7.3 Gbit/s however many cores it had. Origins had the same limit.

## The options

| | For | Against |
|---|---|---|
| Each connection lives on one of several loops, which pass whole requests to the role | Heads are parsed off the role's loop too | A handler's screen, its view of a socket, its body watcher and the ingest port's order of priority all cross threads. Every vote and mark makes two more hops. Streams must move to a loop without media |
| **A connection stays with the role's loop, and lends its socket to a worker for each costly step** | Handlers and the simulator see no change. Votes and marks make no hop, and their thread carries no large body. Any idle worker takes the next step | The loop pays for each hand-over, and parses heads |

The first was the plan, and was not built, so its column is reasoned. In an origin's profile, parsing and answering heads was at most 5% of the loop.

## How it works

- A step is one flight of a handshake, or about a megabyte of a body of 32 KiB or more. Servers and clients both lend.
- Handshakes have threads of their own, with a niceness of 5. So they wait behind no segment, and on a shared core the loop gets three quarters. The host's order of key exchanges is untouched.
- Each port and the node's own calls have a queue, and queues take turns. A crowd at one port then delays neither the operator nor the node's calls.
- A worker hashes a body where it will stay, as it arrives. The `Bytes` carry that digest, a slice does not, and `VerifiedBody` compares it as before. A cache's fill goes straight into the pages from which it is sent.
- Closing a connection cancels its step, or waits for one that runs. So no step outlives what it uses.
- Calls between nodes use the servers' record layer, from the first reply on. Until then OpenSSL reads, so that a refused certificate still gets its reason.

## What each change gains

Real processes under mutual TLS, on loopback, with data folders in memory. Three runs each, in turn, on 32 idle EPYC cores. Edges checked every byte. The shield has four cores, and an origin six.
A viewer's playlist waits for a mark that the shield sends after the request, so its wait bounds a mark's delay. It is about 50 ms at most with no load.

| | Handshakes on threads | Transfers too |
|---|---|---|
| 24 edges ask for 7.2 Gbit/s: delivered | 4.5; 7.2; 6.3 | 7.1; 7.1; 7.1 |
| The loop meanwhile | 66; 79; 87% | 36; 39; 36% |
| Then 1,400 handshakes with P-384 | 1.97; 1.89; 2.40 s | 2.05; 2.61; 2.75 s |
| The longest wait for a playlist in them | 67; 122; 97 ms | 73; 99; 104 ms |
| 24 edges ask for 21.6 Gbit/s: delivered | 1.4; 1.4; 1.3, which is the two lowest renditions | 19.0; 12.0; 13.7 |
| The shield's cores, and its loop | | 2.5, 40%; 2.0, 44%; 2.2, 45% |
| 256 full-size channels sent to all three origins: publish, p99 | 10.4; 11.0; 10.9 s, with 503s | 45; 121; 134 ms |
| The busiest origin's loop, and its cores | 92; 85; 93%, at 1.4 | 87; 85; 87%, at 2.8 |

In the second and third runs on the right, the virtual machine waited 24 and 27 s for its host's cores, against 0.4 s in the first. Origins already offered copies by checksum in both columns.

**One core,** on a busy Xeon, beside 1.2 Gbit/s, in three runs each. There segments stay on the loop.

| 1,398 handshakes | They took | The loop meanwhile | The longest wait for a playlist |
|---|---|---|---|
| On the loop (1c401d25) | 6.3; 9.4; 5.2 s | 81; 60; 93% | 76; 135; 80 ms |
| On a thread | 8.4; 8.9; 5.9 s | 18; 18; 18% | 84; 70; 75 ms |

So the loop is freed. But this rig does not reproduce the seconds of delay at full count, as the old share for handshakes protects so light a load.

**A region's return,** on [the rig of 108 edges](region-return.md#on-real-processes), but with four busy cores in all. A playlist's longest wait was 368 and 1,184 ms, against 1,634 and 1,174 ms with 1c401d25.
That includes the spreading of calls, and two such runs do not show that the aim of 500 ms is met.

**The record layer for calls** gains little. With 32 channels, each sent to one origin, on four busy cores, in three runs each:

| Cores in all | Three origins | Their loops | Two shields |
|---|---|---|---|
| OpenSSL's records | 1.60; 1.52; 1.69 | 0.43; 0.40; 0.46 | 0.83; 0.80; 0.86 |
| The servers' | 1.61; 1.49; 1.58 | 0.42; 0.38; 0.40 | 0.83; 0.75; 0.83 |

## Against the hardware

| | The limit | Measured |
|---|---|---|
| 1,400 handshakes on four cores, beside 7.2 Gbit/s | They took 4.9 core seconds in the best run, and 2.8 cores are free: 1.75 s. The bare key agreements are 1.4 core seconds | 2.05 to 2.75 s |
| A shield's sending | 7.6 Gbit/s a core, with the kernel's share of loopback, so 30 on four | 19 |
| An origin at 256 channels | SHA-256 of 600 MB/s is half a core | 2.8 cores, with its writes to memory |

## Wrong guesses

- **That the origin's loop would fall under 60%.** It no longer touches most bytes, but it commits 210 to 290 entries a second where the overloaded one made 50, and fills up with that.
  At 48 channels the leader's loop spent 19% on peers' messages, with deciding, 13% on taking uploads, half of it in `media::read`, and 7% on waking threads.
- **That reserving a fill's pages costs nothing.** Its first bytes come with the head, so the loop took the fault for each fresh huge page, which was a tenth of its time. They now move there with the second piece.
- **That ThreadSanitizer had found a race in OpenSSL.** It decodes an authority's extensions on first use, behind an atomic that the sanitizer cannot see in an uninstrumented library. They are now decoded when the file is read.
- GCC 12 miscompiles `(flag ? a : b) = {string}` for a struct, as a program of seven lines confirmed. It gave a traffic secret a wild length.

## Open

- A shield that gets an object in several pieces from another still joins and hashes them on its loop. With only two shields for 256 channels, that loop was 36% busy.
- Parts of low-latency uploads are cut and hashed on the loop, which also reads the first 64 KiB of any upload.
- On a real network a body arrives in more and smaller pieces, each of which is a hand-over. That was not measured. `SO_RCVLOWAT` would bound it.
