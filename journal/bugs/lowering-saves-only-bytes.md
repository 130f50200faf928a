# Where requests are the limit, a loss of capacity stalled viewers

**Found by:** the review of release 5c03064.

**Fixed in part.** The rest is `lowering-saves-only-bytes`.

**How it showed.** An edge that a crowd had filled with viewers of very small segments lost half of its processor time, and most of them stalled.

**Cause.** Newcomers get 70% of the processor, which survives a halving only because lowering then saves most of the work. It saves no requests.

**Fix.** They get 50% where a viewer costs more in requests than in bytes, from a hundred viewers on.

| Share | `halve-requests`: seeds with a stall, of 60 from 7000001 |
|---|---|
| 70%, as before; 60% | 60 |
| 55% | 16 |
| 50% | None, and none of 500 others |

The other cases had the same stalls and ceilings on the same fresh seeds. On real processes, a crowd filled one edge that had 0.14 of a core, and it was then given 0.07. Viewers stalled in 3 of 4 runs before, and in 1 of 4 after.
Three of those pairs ran side by side on three cores.

**What is left.** That quota was made by stopping the process, which the edge cannot read, so it sees its limit late. In the simulator a slow ramp then fills 92% of it, and a halving stalls in every seed.
Only a refusal while the edge seems to have most of a core could prevent that. A link that is limited by packets has no such reserve either, as an edge measures a link in bytes. Neither the simulator nor one machine has such a link, and nothing was tried for it.

**Tests.** `halve-requests`, which was expected to fail, now allows no stall. `halve-quota` is expected to fail.

**Cost.** A quarter fewer viewers on a processor, for streams under about 0.25 Mbit/s and in rehearsals with small segments.
