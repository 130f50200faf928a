# The rehearsal's report said untrue things

**Found by:** the review of release 5c03064.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| After every edge had paused for 2 s, segments that viewers got were "on no edge", and promise 4 broke | A probe does not time a segment near its edge's outage, and a segment that nobody timed counted as unseen | It is unseen only if no probe left one untimed before the next timed segment came | `Judge.ASegmentThatCameWhileNoEdgeWasLive*` |
| That step's row showed 0 ms | An empty histogram gives 0 | "not measured" | `Judge.AStepInWhichNothingWasMeasured*` |
| With the rehearsal's own process stopped for 6 s, 108 stalls broke promise 5 | Only the audience's lateness was watched, and not the packager's | A packager whose own timer is a second late voids the run. Slow origins do not move that timer | `Judge.APackagerThatWasHeldUp*`, `PackagerTest.KnowsWhen*` |
| "refused 7 of 150" beside "0 refusals" | One counted newcomers who got no session, and the other replies of 503 | Both count the newcomers, as "turned away" | `Judge.CountsNewcomers*` |

**Cost.** None.
