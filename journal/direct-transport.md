# The direct transport

## The problem

A viewer takes about 900 KB every 2 s, in 18 packets, and answers with 160 acknowledgements. On the kernel's TCP the cipher is a sixth of what that costs.
The rest is the send buffer, a pacing timer for each packet, and the way of each acknowledgement through the stack. In prototypes, the best design on the kernel's TCP
carried 1.7 times nginx's viewers, and one that sent TCP itself 2.9 times. [direct-tcp.md](direct-tcp.md) is about the protocol. This is about all that surrounds it.

## Decisions

**The kernel opens the connection.** SYN floods, handshakes and strangers stay its business. At the first reply of 8 KB to a client with a session, `TCP_REPAIR` reads the state.
That happens only while the socket holds no byte in either direction, so nothing sealed by the old stream ever has to be sent again. Otherwise the next reply tries.

**The kernel's socket stays open,** in repair mode and behind a filter that drops everything. The prototype closed it. But a packet that has passed XDP and still waits in GRO then finds no socket,
and the kernel answers with a valid reset. This was reasoned, not seen.

**Only what is known to work is taken over.** The socket tells by which device its handshake came, and that must have the XDP program. The route and the neighbour come from netlink,
and are looked up again after a retransmission timeout.

**Records are sealed when they are due, and again when they are lost.** A record ends with its packet, so without loss each byte is sealed once, into one buffer that stays in the cache.
A record pins its plaintext, number and key, and keeps its first tag. Pinning found one trap: a paced reply went to the stream as views without an owner, which was safe only because the kernel copied at once.

**A connection stays until its replies are acknowledged.** The kernel delivers what a closed socket holds. Doing the same would have put pinned segments outside the memory budget and the timeouts,
so only the last alert and the FIN outlive their connection, for 5 s.

**A killed edge must still reset its viewers.** Any packet of theirs gets a reset once the XDP program is gone, but a player that waits for a held playlist sends none.

| Option | Why not (by reasoning) |
|---|---|
| Let the kernel's stale socket send its reset | Its sequence number is out of the window, and is ignored |
| Let it send a FIN, to provoke an acknowledgement | The closing socket takes that, and sends no reset |
| Correct the number in a tc program | That dies with the process too, and costs something for every packet |
| **A child process that waits on a pipe, with the sequence numbers in shared memory** | Chosen: one store for each packet. It fails only if both are killed at once |

## The first build was slower than the kernel

It refused viewers at 600 to 700, at 817 to 1,403 for a core in three runs, while the kernel's TCP beside it gave 1,846. After six good seconds, half of the core went to `post_alloc_hook`, where new pages are zeroed.
Our first guess was the busy machine, and it was wrong: the kernel's TCP spent under 2% there a minute later.

The kernel frees a TCP packet's pages when it is acknowledged, on the edge's core. Ours were freed by the cores that stand in for the card. Linux keeps freed pages on a list for each core,
and `/proc/zoneinfo` showed those lists at their limit of 491 MB. So the edge drew gigabytes of memory that it had never touched. This virtual machine gives free memory back to its host, which probably makes each first touch a fault there.

Now each packet asks for a transmit timestamp. The report shares the packet's pages, and the loop reads it 48 packets later, which frees them on its own core. That alone gave 3,135 viewers for a core, with 2,000 served and none refused.
Reading the reports takes 7% of the busy time, over half of it for the freeing. The prototype never paid for that, so its figure was flattered. A real card that completes packets on the sender's core would not need it.

## Where the time goes

One profile with 2,000 viewers on a busy Zen 5 virtual machine, in percent of the core, of which 64 were used:

| | |
|---|---|
| `sendto`: pages, the copy, the device | 12.5 |
| The edge's own code, TCP included | 12.5 |
| Timer interrupts | 11.5 |
| The card's queue and XDP | 8.0 |
| The cipher | 8.0 |
| Freeing sent packets | 4.7 |

The edge's own part looks like cache misses: a connection is touched about once a millisecond, and a megabyte of video passes in between. `PinnedStream::forget`, which does almost nothing, is its largest item.
One binary gave 3,800 and 2,936 viewers for a core in two rounds in a row, so this machine cannot show small gains. [The figures beside nginx](direct-figures.md) have a page of their own.

## Thinning acknowledgements gained nothing that we could show

840b45ff has XDP drop bare acknowledgements until they cover a quarter of the flight, or 32 KB. In one pair of profiles the edge's time fell from about 6.7 times the cipher's to 5.8.
But viewers for a core, in alternating runs on the busy machine, did not follow:

| Viewers | Thinned | Not thinned |
|---|---|---|
| 2,000 | 2,501 | 3,744 and 2,614 |
| 2,500 | 2,579, refusing 8% | 3,800, and 2,936 refusing 0.1% |
| 2,500, under the profiler | 2,988 | 2,975 |

Downloads took as long. We removed it, and it deserves another try on a quiet machine.

## What a review found

- Ring entries came in three sizes, chosen by the length that the IP header claimed. So 205 tiny frames could fill a loop's ring. An entry is now as large as what came.
- Behind the host's own NAT the socket's addresses are not those on the wire, and the first segment hung. Such connections stay with the kernel.
- `ENOBUFS` was taken for "nothing sent", but a part may have left. It now counts as loss.

## Not tried

A transmit ring would spare a real card the pages and the copy. The benchmark's device copies such packets, so the gain cannot be measured here. No real card has been used at all.

## Rehearsed

`home-links-direct` (300 viewers over TLS, full size, 0.2% loss, an edge killed) held all five promises. Like `home-links`, it misses the guard on segment waits through slow start, with 590 ms at p99.9.
