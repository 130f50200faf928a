# Low-latency viewers stall at three faults

**Who found it.** Our own rehearsals, when low latency was built. A review of eased tests then found that no test played these faults, and that the known issues did not list them.

**How it shows.** Eight rehearsals of each, with 240 viewers on six edges, 117 of them low-latency. No ordinary viewer stalled.

| Fault | Stalls |
|---|---|
| The busiest edge goes silent | 13 to 21 |
| It is cut off | 13 to 19 |
| One of two sites' uplinks halves | 128 to 278 |

**Cause.** Such a viewer has 1.15 s to spare. An edge takes 1.5 s to call its timeline stale, a player waits about as long for a silent one, and a site is lowered only after seconds of late fills.

**Open.** Nothing has been tried. Each of the three would have to be told from an ordinary delay within a second.

**Test.** `tests/long/low-latency-stalls.test.mjs`, with bounds at twice the most that was seen.
