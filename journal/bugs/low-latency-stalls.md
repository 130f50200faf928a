# Low-latency viewers stall at three faults

**Who found it.** Our own rehearsals, when low latency was built. A review of eased tests then found that no test played these faults, and that the known issues did not list them.

**How it shows.** Eight rehearsals of each, with 240 viewers on six edges, 117 of them low-latency. No ordinary viewer stalled.

| Fault | Stalls |
|---|---|
| The busiest edge goes silent | 13 to 21 |
| It is cut off | 13 to 19 |
| One of two sites' uplinks halves | 128 to 278 |

**Cause.** Such a viewer had 1.15 s to spare. An edge takes 1.5 s to call its timeline stale, a player waits about as long for a silent one, and a site is lowered only after seconds of late fills.

**Fix, for the first two.** No server can shorten a player's wait for a silent edge, so the buffer has to cover it. `PART-HOLD-BACK` is now 2 s plus two parts: 3.1 s, where it was 1.65.
Two rehearsals of each fault then had no stall, nor had one of each with 3.3 s.

**Cost.** From the encoder to the screen, as medians of five joins in one run of `bench/latency.mjs` each: hls.js went from 2.36 to 3.87 s, and Shaka Player from 2.09 to 3.10 s.
A player that waits longer than 2 s for a silent edge [still freezes](request-to-a-silent-machine.md).

**Open,** as `low-latency-stalls`: the halved uplink. With 3.3 s there were 110 stalls, as the slowest part took 4.4 s. A hold-back of 5 s would cover that, and gain almost nothing over whole segments.
Lowering the site sooner has not been tried.

**Test.** `tests/long/low-latency-stalls.test.mjs`.
