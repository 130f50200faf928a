# Every answer waits for its proof

This replaces the timed rules of [stale-while-revalidate.md](stale-while-revalidate.md).

## The problem

Promise 3 had two proofs. With a `delta` above zero, an edge answered at once under a mark that was at most `delta` old, and listed each version 1.2 `delta` late.
With zero, a request waited until a probe that left after it had been confirmed. The first trusts a clock, and [a frozen machine sent playlists backwards](bugs/frozen-clock.md) under it, 5 times of 5.

Zero became the default in 0.4.0, which left three ways to the wrong answer:

- A channel with any event from 0.3.0 kept its 300 ms.
- An operator could set it.
- Blocking reloads kept the timed rule even at zero, and [a repeated one went backwards](bugs/frozen-blocking-reload.md) in 5 of 12 thaws.

The tests had it the wrong way round, too. All but 1,000 of the fault simulator's seeds drew a `delta` above zero, and the edge's unit tests ran at 300 ms. So the rule that users got had the fewer tests.

## The options

| Option | Result |
|---|---|
| Keep both rules, and warn | The wrong answer stays within reach |
| Notice freezes by the calendar | Built in 0.2.0. It misses a machine whose calendar stood still too, and no reading of local clocks can do better |
| A hypervisor's clock | Not every machine has one, and ours had none to try |
| One rule, by the order of messages | Chosen |

The rule: a master, a playlist, an MPD, a 404 for a segment or part, and a 403 that newer settings could lift are sent only once a probe that left after the request has been confirmed by two origins.
The exception is a finished playlist [under the lease](bugs/revocation-is-outlived.md), which cannot change.

## What it costs a blocking reload

We had exempted these, as a part took 125 ms when they were held. That was measured before a waiting request could send a probe early.
Now the proof is asked for when the reload arrives, and comes while the reload would be blocked anyway.

Virtual time, from a part's commit until a reload lists it, or from the request if that is later. There are 100 reloads a row, at an edge below a relay, with parts of 500 ms.
Every link has the same delay, the player's too. A prompt player reloads at once, and a late one after up to 600 ms. For "timed" the old exemption was put back into today's code.

| Each link, one way | Player | Timed: median, longest | Proof: median, longest |
|---|---|---|---|
| 0.2 ms | Prompt | 1 ms, 9 ms | 1 ms, 8 ms |
| 0.2 ms | Late | 1 ms, 26 ms | 1 ms, 31 ms |
| 5 ms | Prompt | 15 ms, 47 ms | 15 ms, 37 ms |
| 5 ms | Late | 15 ms, 53 ms | 15 ms, 59 ms |
| 20 ms | Prompt | 60 ms, 182 ms | 59 ms, 182 ms |
| 20 ms | Late | 127 ms, 149 ms | 128 ms, 169 ms |
| 40 ms | Prompt | 120 ms, 282 ms | 120 ms, 282 ms |
| 40 ms | Late | 262 ms, 282 ms | 250 ms, 281 ms |

We expected to pay tens of milliseconds, and paid at most 20, in a late player's worst case. The timed rule also waited for a mark from after the request, and that too has to come down from the origins.
An edge with low-latency viewers now sends early probes all the time, as one with ordinary viewers already did. `BlockingReloads.*` keeps the first two rows under 50 and 85 ms.

## What went, and what stayed

Gone are the barrier's two queues of states, settling and its timer, the distrust of marks after a thaw, and the "last mark" that each tier sent ahead of new entries so that fewer requests waited for settling.
So are `delta` in the event's policy, and a field of the session token that nothing set any more. The barrier is now a state and an instant.

Marks still carry a time, with margins for the clocks' rates, and `FreezeWatch` stays. Leases, the sessions' clock and an edge's notion of being cut off need a span of time, which order cannot give. No live playlist rests on them.

Stored events lose their `delta` as they are read. That is safe only because the step to 0.5.0 stops all nodes: an edge under the timed rule could list less than one under this rule had just listed.
`delta` and `prompt_proxy` in a channel's stored settings are ignored, since an unknown name there closes the channel. In a file or a request they are refused, as is `format`.

## What the change showed in the tests

Ten of the edge's unit tests failed under the one rule, and none for a fault of the product.

- Seven had a stand-in shield that called itself stale, yet confirmed every probe.
- Two relied on answers that take no time: one asked at the very end of its half second, and one let 100 viewers join one by one within a tick.
- One stepped the calendar forward and back within a tick, which a loop can see only by luck.

The simulator had no frozen clocks. With `--frozen`, every pause of any node stops both of its clocks.
It passed 200 seeds.

## Planted bugs

Each rule of the proof has one in `tests/sim/planted/bugs.cmake`. The last column is how many seeds had been played when it was caught. It moves widely with any change to the simulator.

| Bug | Seeds |
|---|---|
| A shield confirms before it has what an origin had accepted | 26, by a 404; 627, by a playlist |
| A shield trusts one origin | 108 |
| A shield takes the later of two origins' proofs | 903 |
| A shield confirms at once | 39 |
| A relay confirms at once | 110 |
| Any echo of a probe is a proof | 139 |
| A frame counts for another probe | 3 |
| A request's arrival is dated 50 ms early | 3 |
| A plain request, or a blocking reload, needs no proof | 3 each |
| An unknown segment gets 404 with no proof | 3 |
| A mark's time is trusted, with `--frozen` | 3 |

The 404 went uncaught at first, as players asked an edge only for what that edge had listed. They now also ask every other edge for a segment the moment it is first listed.
No planted bug covers a late reply from a parent's earlier process, whose clock began elsewhere: a simulated host keeps its clock across a restart.
