# Stale-while-revalidate, and the choice of δ

**The timed rules are gone:** see [proof-for-every-answer.md](proof-for-every-answer.md).

**The problem.** A player that changes edge must never get an older playlist, and it does not say what it has seen. Caches that
expire their copies each on its own break this with no fault at all.

| Option | Result |
|---|---|
| `_HLS_msn`, or a cookie with the last version | Reasoned only. Only hls.js and Shaka send the first, and the reference player sends neither. |
| A version in the URL | Reasoned only. A player reloads the same URL for ever. |
| A read barrier: each request waits for a refresh that began after it arrived | This is δ = 0 below. Every request is held. |
| **A floor and a settling time, both from one bound δ** | Chosen. See `src/edge/gate.h`. |

Measured with `tidewave rehearse` on one busy machine: 2,000 viewers, 2% of them hoppers, 7 edges, 3 shields, 6 channels, 40 s,
one run each. "Far" adds 40 ms each way to every link of the shields. No playlist went backwards and nobody stalled in any run.

| δ | Held, near | Playlist wait p99 | Publish to edge p50 / p99 | Held, far | Playlist wait p99 | Publish to edge p50 / p99 |
|---|---|---|---|---|---|---|
| 0 | 100% | 96 ms | 52 / 98 ms | 100% | 258 ms | 242 / 377 ms |
| 150 ms | 4.0% | 78 ms | 229 / 275 ms | 99.7% | 246 ms | 311 / 359 ms |
| **300 ms** | 5.0% | 111 ms | 418 / 451 ms | 11.9% | 287 ms | 508 / 538 ms |
| 500 ms | 6.8% | 143 ms | 655 / 690 ms | 13.8% | 320 ms | 737 / 769 ms |

δ stays at 300 ms. It is the least of these at which an edge 80 ms from its shields answers most requests at once, and a held
request is work done twice. At δ = 0 the prefetch also has no time to hide in: near, segment wait p99.9 was 65 ms against 6 ms. In
one data centre 150 ms is better in every figure, and the channel setting `delta` allows it.

**240 ms was tried later, and not taken.** Half of Varnish's publish to edge p99 is 425 to 460 ms in most scenarios, which 300 ms only just meets or misses. At 50,000 viewers, one run each:

| δ | Publish to edge p99, near / far | `slow-both`'s wait p99.9 | Held, over a run that is far for 30 of 70 s | Playlist wait p99 in that run |
|---|---|---|---|---|
| 300 ms | 451 / 541 ms | 3 ms | 9% | 262 ms |
| 240 ms | 377 / 467 ms | 27 ms | 19% | 254 ms |

It holds about three times as many requests at a distance, and leaves a full-size prefetch 72 ms less to hide in. No viewer notices the 74 ms that it gains.

A larger δ holds more requests, not fewer, once it exceeds the age of a refresh. The holds that remain come just after a new version:
it is already under the floor, and has not settled. That gap is the refresh's age plus the margin of 0.2 δ.

**Per playlist.** The timeline has one position for all channels, and with 51 of them it moves with almost every refresh. Comparing
positions would then hold nearly every request (reasoned). So when the floor is above the settled state, the gate compares the one
playlist's version in both, and serves the settled state if they are equal.

**What the gate keeps.** Only refreshes that no other beats by having begun as late and being as low. That is one for each
position, so a request looks at a handful. Each loop has its own gate, fed with the same immutable states.

**A channel that the edge does not know has no δ.** Its 404 uses zero, which is safe for any real value.

## Prefetch

The same runs at δ = 300 ms, with prefetch patched out:

| | Requests that waited for a fill | Segment wait p99 / p99.9 | Publish to edge p50 / p99 |
|---|---|---|---|
| Near | 1.0% | 2.3 / 5.5 ms | 418 / 451 ms |
| Near, without | 10.2% | 2.6 / 4.6 ms | 418 / 458 ms |
| Far | 1.1% | 82 / 229 ms | 508 / 538 ms |
| Far, without | 19.2% | 123 / 217 ms | 573 / 614 ms |

With small segments on loopback it buys nothing that a viewer would notice. At a distance it saves the fill's round trips. The
p99.9 does not move, and is probably the rewinders and the first viewers of a rendition, whom no prefetch helps.
