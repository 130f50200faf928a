# CI passed while scenarios missed their guards

**Found by:** the review of release 5c03064.

**How it showed.** `scenarios.test.mjs` asserted three of eleven guards. It passed with a second origin fetch while healthy, a slow publish, a segment refused as
too late, and needless refusals or lowering. In one run 7 of 46 scenarios missed a guard.

**Cause.** The guards had been left out as a matter of busy machines. They were not: each of the seven missed again in the next run, and for a reason of its own.

| Scenarios | Guard | Why | Now |
|---|---|---|---|
| `night` | Viewers admitted | [The audience miscounted](rehearsal-blames-another-site.md) | Fixed |
| Those that overload a link or a processor | Publish to listed and fetched | The probes fetch through what is full, as viewers do | `slow-when-full` |
| `share-greedy` | Segment wait, and at times publish to listed and fetched | The greedy downloads keep the link full. Not traced further | `slow-when-full` |
| `home-links` | Segment wait | [Slow start](../home-edge.md) | `slow-start` |
| `origin-links`, `origin-stalls`, `slow-origin`, `slow-both` | Upload to acknowledgement, and publish to listed and fetched | See below | `packager-moves-late` |

The packager leaves a silent origin after 600 ms. It moves over connections that had been idle, so its run, which has no name, was then held 250 ms for proof that it
lives, and its six masters were committed one after another. That took 0.94 to 1.00 s in six runs of `origin-links`, and up to 1.19 s on starved cores. Masters are no longer held,
and four runs since took 0.76 to 0.94 s. If only some renditions have to move, the probes are timed from the first rendition's reply, so they count the move too.

**Fix.** Every guard is asserted in every scenario, but for those misses, which CI prints. A segment refused as too late is never excused.

The test measures the machine apart from the product: how late a timer and a synced write are, and how long a node waits for a core. A timed guard that is missed by
no more than that makes the scenario a skip, which CI names. So does a second origin fetch, a refusal or a lowering beside a lag of 250 ms, since a node that is held up counts as faulty.

Since a site lists a segment only once it has fetched it, four scenarios may also miss the second from publication by 150 ms, as `late-release`. None did in 12 runs, at 0.79 to 0.93 s.

**Test.** With shields that hedge after 1 ms, `herd` fails for its second origin fetch. The old test passed that.

**Limits.** A lag counts for the whole run of 40 s, since a guard does not say when it was missed. With 16 scenarios at once on 32 cores the lags were 70 to 306 ms, and in 9 of the 46 they reached 250 ms.
On two busy cores they often add up to seconds, so there a miss is a skip. The scenarios of overload leave admission, bitrate, start-up and waits unjudged, as they always did.

## Attempts at `slow-when-full` and `slow-start`

Three small runs each, on shared cores. The guard is 500 ms. None was kept.

| Scenario | Change | Segment wait, p99.9, in ms |
|---|---|---|
| `share-greedy` | None | 772, 971, 1,445 |
| | Downloads may fill the link to 65%, not 85% | 1,034, 1,044, 1,418 |
| | They get at most a quarter of the players' load and a fixed 6.4 MB/s, and never grow | 697, 809, 1,067 |
| `home-links` | None | 552, 556, 577 |
| | A first congestion window of 100 packets, not 10 | 494, 502, 512 |

Even downloads that never grow miss the guard, so their steady rate is not the cause. It may be their first burst, onto a link whose width is not known yet. That was not traced.
For probes on a link or processor that viewers have overloaded, nothing was tried.

Ten times the usual first window reaches the guard only in one run of three, since the two segments take 282 ms on the link alone. It is a setting of the machine's routes, and would burst onto narrower links than these.
