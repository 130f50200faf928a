# Probes of a nearly full link lowered its site

**Found by** a reviewer (a model) of the tests. The sweep did not compare how often a site is lowered, and so missed that `lose-edge-link` had risen from a recorded 24.5% of runs to 45%.

**Cause.** After the loss of an edge the others' links are about 93% full. Each was probed 2 s after its congestion, by a hold that it needed seconds to make up for.

**Fix.** The first two rules below. The sweep now compares lowering too.

| Of 200 runs | `lose-edge-link` lowered | With a stall | `stay-full-edge` and `-site` with a stall |
|---|---|---|---|
| Before | 88 | 2 | 0, 1 |
| A link that is over 85% full is not probed within 8 s of congestion | 79 | 3 | 0, 1 |
| A hold is no longer than the link makes up for in 2 s | 79 | 1 | 0, 1 |
| Both | 70 | 1 | 0, 2 |
| Failed: also ignoring a probe's own losses. `halve-one-of-many` then stalled in 6 runs, not 2 | 63 | 0 | 0, 0 |
| Failed: never probing a link that is over 85% full, which leaves an estimate that is too low in force | 59 | 1 | 2, 1 |
| Failed: always believing the best half second | 99 | 3 | 0, 3 |

**Still open,** as `lost-edge-lowers-a-site`. A link with no `link_rate` that fills slowly keeps no reserve.

**Test.** `lose-edge-link` in the sweep, which fails at the old rate.
