# A crowd of cold rewinds collapsed, and never drained

**Found by:** an independent tester (a model), who ran [an earlier case](shields-wait-for-each-other.md) again. **The lasting collapse is fixed. The first seconds' stalls are not.**

**How it showed.** 2,400 viewers on 72 edges sought different old segments that no cache held. All nodes shared a few cores. In most runs everybody stalled, and in the others nearly nobody.

**Cause.** A shield had eight places for rewinds, so its rate was eight over the time of a fetch. On busy cores that time grew to about 120 ms, and two shields fetched about 130 segments a second where 1,200 were wanted.
The thousands of requests that then waited were repeated and hedged, which kept the cores busy: the edges used 3.4 cores, and the shields 0.2. I first suspected the hedges, but after the fix they are only about a third of the edges' requests.

**Fix.** While no link is full, a shield has 128 places. The limit of 8 MiB stays, so nothing changes for segments of full size.

| | Cores | Runs | Viewers stalled | Segments failed | Slowest segment |
|---|---|---|---|---|---|
| Before | 4 | 5 | 2,400 | 460 to 782 | 40 s, the client's limit |
| After | 4 | 2 | 1,932 and 2,390 | 0 | 11 and 12 s |
| After | 5 | 3 | 1,247 to 1,484 | 0 | 12 to 15 s |
| Before | 8 | 1 | 0 | 0 | 2.1 s |

Other work ran on the machine's other cores.

**Test.** `RewindPlaces.ABusyOriginDoesNotHoldSmallSegmentsToAFewAtATime`. Its first form saw 72 of 1,000 segments asked for in time.

**Cost.** Origins can get 16 times as many requests for small old segments at once.

**What is left.** The backlog now drains, but the edges take 54 s of processor time for 12,000 segments, and open 16,000 connections. In a profile of the collapse, `FetchContext::share_window_now`, which walks and sorts all fetches every 10 ms, had over a tenth of their time.
Nothing holds back a viewer who is already admitted and seeks. The known issue's test shows only the places' part of this, as virtual time has no processor.
