# Regions, and shields that go silent

**Problem.** Nothing knew distance, so two thirds of the bytes from shields to edges crossed between regions. And each fetch ranked all shields afresh, silent ones too.
A shield behind silent ones waited 1.5 s for each in turn before it asked an origin. Killed shields cost nothing, since they refuse at once.

## The ranking

| Option | Verdict |
|---|---|
| Each region has its own two keepers | Not built. Three origin fetches when healthy, where the bound is one |
| The keepers as they were, and a separate best shield in each region | Not built. Both keepers share a region a third of the time, and are lost together |
| Order by rank within the region, and then by score | **Chosen.** The top two are then in different regions, and are the ones that their regions' edges ask anyway. With one region nothing changes |

Shields ask other regions for whole objects, as they ask origins. Their window of pieces is sized by the median round trip, which may be the local one.

My first version still cut the list of "shields above me" by score, so shields asked themselves and hung. The new tests in virtual time showed it at once.

Real processes, three regions 70 ms apart, each with an origin, three shields and four sites, at full size. One run of 20 s each, on a busy machine, before the timeline was streamed:

| KB/s across regions, and within | Before | After |
|---|---|---|
| Origins to shields, the timeline included | 1,650 and 991 | 183 and 2,476 |
| Shields to shields | 2,568 and 783 | 3,351 and 0 |
| Shields to edges | 8,555 and 3,544 | 1 and 12,097 |
| Share that crosses | 71% | 20%, and less with every further site |
| Publish to fetched, slowest, with [quicker releases](releases.md) too | 890 ms | 743 ms |

## Silence

| Option | Verdict |
|---|---|
| The origins list the shields that they do not hear | Not built. All caches would agree, but it misses a cut between edges and shields |
| Every cache checks every shield several times a second | Not built. That is 8,000 requests a second at each shield, from 2,000 relays |
| Check a shield when a fetch waits for it, and all of them when that check is late | **Chosen.** Otherwise there is only the one request a second that already kept connections warm |
| Make the first two live shields the keepers | Not built. A shield that only seems silent goes on fetching, so one fault could cost six origin fetches. Shares of the bound stay with the fixed rank, and only the waiting goes |

A fetch that had passed over a shield at first never went back to it. An existing test caught that, in which the shield returns just as the other fails.

With 13 of 39 shields paused for 16 s, and 1,500 viewers, one real run each:

| | Before | After |
|---|---|---|
| Stalls | 100 | 0 |
| Segment wait during the fault, p99.9 | 5,112 ms | 573 ms, still over the guard's 500 |
| Publish to fetched, p99 | 5,243 ms | 737 ms |
| Most origin fetches of a segment | 2 | 3 |

With the busiest of three regions cut off, 41 of the other regions' viewers had stalled. Now none of 2,000 did, and no segment cost over two origin fetches.
