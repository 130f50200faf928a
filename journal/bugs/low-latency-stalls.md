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

## Stalls on clean links

A rehearsal of 600 low-latency viewers at full size, on clean links of 50 to 200 Mbit/s, had 63 stalls. Three runs with 400 had 27, 18 and 24. In the two whose times were read, all came while viewers were joining.

**Cause.** `PART-HOLD-BACK` is 3.1 s, and parts last 0.5 s. The audience begins exactly that far back, so it skips 0.4 s of its first part, and plays at once with 0.1 s in hand.
A part of the top rendition has 500 KB, and needs 0.1 to 0.2 s on a link of 50 Mbit/s. So its second part is up to 0.1 s late, once, and the buffer then fills.
That was printed for four such viewers. Only the top rendition was logged, and it had 15 of that run's 24 stalls. The sockets that were sampled sent at their links' full rate, and the edge held no segment back.

**Wrong guess:** a TCP timeout, as the longest waits were about 1 s. Those are the last of a newcomer's seven parts, which are all due at once.

**The audience is at fault, and not the edge.** The specification makes `PART-HOLD-BACK` the least distance from the end at which to begin. It does not say how little a player may begin with.
Each real player joined twelve times, with 150 ms added to every request:

| Player | In hand when `playing` fired | `waiting` afterwards |
|---|---|---|
| hls.js | 0.57 to 0.62 s. It too had only 0.05 to 0.12 s after its first part, and waited for the second | Never |
| Shaka Player | About 0.5 s in six joins, and under 0.1 s in six | Never. It waits by setting the rate to 0, which was not watched |

So for hls.js the wait that the audience counts as a stall is part of starting.

**Nothing was changed.** The reference player is frozen, and to let it wait for a second part would ease the judge. A hold-back of 3.0 or 3.5 s would begin at a whole part, but only for parts of exactly 0.5 s.
