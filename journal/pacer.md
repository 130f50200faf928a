# A pacer that cannot do harm

This is the design of 919eca0. [One controller](controller.md) replaced it.

**The problem.** The pacer queues segments inside an edge whose link is full ([lowering](lowering.md)). It knows the link only by
how soon deliveries are acknowledged, and they can be late for other reasons: a congested path to some viewers, or a busy machine.
At full count it was the suspect for 84,840 stalls ([full count](full-count.md)), but nothing had shown it.

## Showing it

A tenth of the fleet on real machines did not stall. With 4 to 8 busy loops added to half of the machines it still did not, and
with 16 to 32 the machines were simply out of processor time. What showed it was a model in the unit test: 200 segments a second for
30 s, a link five times wider than that, and the pacer told that the link is tight. The figure is the longest that it held a segment.

| Deliveries take | Before | After |
|---|---|---|
| 1.5 s for a fifth of the viewers, no time for the rest | 7 ms | 20 ms |
| 400 ms for three fifths, 40 ms for a fifth, no time for a fifth | 5,004 ms | 304 ms |
| 300 ms for all | 5,004 ms | 1,336 ms |
| 20 to 140 ms at random | 5,004 ms | 1,849 ms |

5 s is the pacer's last resort, by when every viewer has stalled. **Wrong guess:** we had named the first row as the case to build,
and it was the one that already worked. The window is a rate in disguise: with replies written off after one target time, a window
at its floor passes a quarter of the demand for as long as the lateness lasts, whatever causes it.

Reading the sampler for this found a second fault. It takes the first 12 segments of each 50 ms tick, looks at them at the next
tick, and called a delivery unhindered within 40 ms. On an edge of some thousands of viewers those 12 all come in the first 10 ms,
so none could ever count. The veto that had been added against false alarms was off on exactly the busy edges.

## Options

| Option | Result |
|---|---|
| Bound the wait in the queue unless nearly all deliveries are slow | Reasoned only. It was our plan, and it is backwards: on a link that is really full and well paced, deliveries are prompt and the wait is long. |
| Count only replies that TCP had to send again | Reasoned only. A deep queue drops nothing, a local queue's drops are not retransmissions, and one lossy path fools it too. |
| Never send less than the link lately delivered | Reasoned only. With a gain under 1 it decays in a false alarm, and with one above 1 it keeps a full link's queue full. |
| Climb towards the highest delivered rate, as BBR does | Reasoned only. It is the general answer, but needs about five delays' worth of rounds to recover, and an edge with 25 viewers has too few samples. |
| **Test whether holding back helps, and stop if not** | Chosen. |

There are three rules. A reply is written off only when a later one has overtaken it, since a queue delivers in order. That replaced
the guesses about how long a deep queue might be. One reply in twenty that meets no queue opens the window. And if a trickle is still
late a second after the first of it arrived, the link is not to blame, and the pacer stands down for 10 s.

Times are now judged by when a reply was last seen *under way*, not by when it was first seen delivered. A loop that looks late then
errs towards "no queue", which mended the sampler and removed a special case for late loops.

**What failed on the way.** The trickle was first defined as a share of the demand. In a rush the demand is several times what the
link carries, so a healthy window looked like a trickle. One run of `overload-link` then had 14,813 stalls, though it was also
short of processor time, as was a run of the old code with 18,234. The window now starts from what is being delivered.

## On links that are full

One run on each of twelve 8-core machines, 50,000 viewers at 1/100 size.

| Scenario | Before | After |
|---|---|---|
| `lowering`: stalls; wait p99.9 in the cut | 0 in 2 runs; 2.3 s | 0 in 4 runs; 2.4 s |
| `overload-link`: stalls; viewers who played | 0 in the one run that counted; 47,404 | 0 in 4 runs; 47,359 to 47,771 |

It stood down in none of them. Pacing from the start of every rush might spare the first newcomers a lost packet, but the window takes
0.7 s to grow tenfold, which every restarting audience would pay (calculated).
