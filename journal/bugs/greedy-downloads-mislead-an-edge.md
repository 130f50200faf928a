# Greedy downloads made an edge underrate its link

**Found by:** a developer (a model), in runs of the project's own tests and tools.

**How it shows.** In `share-greedy`, 2 of 42 small runs lowered their site, and 1 of 4 at full size refused all its newcomers. Nobody stalled. The small runs had about a core each.
The one whose log was read was lowered before the crowd came, and the full-size run refused from its first newcomer on, so the crowd's size is not the cause. The small form is in CI, which it can therefore fail.

**Two causes,** from traces of 16 runs at a time on contended cores.

1. **Fixed.** The downloads leave a backlog, and the pacer cuts its rate to 40% to drain it. The new rule that believes what a late link has carried then read the pacer's own rate as the link's: all 7 traced runs.
   That rate now counts only if it is clearly below every pace of its second. My first try asked whether the backlog was shrinking, which swings too much to tell.
   Under that load 27 of 96 runs lowered before, and 7 of 48 after, against 2 of 16 for 5c03064. Cost: `audio-halve-link` misses in 7 of its 200 seeds, not 5.
   `Link.ThatCarriesAllThatThePacerGivesItIsNotTakenForNarrow` failed before.
2. **Fixed later.** The capacity came out at 13 to 20 MB/s for a link of about 30, as its mean held moments in which the link was idle: before the burst, and in lulls between clusters of requests,
   while the greedy client's unread bytes still looked like a queue. A link is now at least nine tenths of its best quarter second, and only a time in which segments were under way can make it narrower.
   The pacer also kept only 20 ms of credit, so it lost most of its rate on a loop whose timers were late. Those who wait now lose none.

With the final code 0 of 12 small runs were lowered and 0 refused somebody, which is too few runs to rule out the old rate. The full size was not played again.

**Not chosen.** Ignoring a full link for some seconds after excess would also put the ceiling off when the link really narrows beside a download, and then viewers stall.

**Test.** The scenario's own limits, `Link.ThatABurstFillsIsAsWideAsItThenCarried`, `Link.ThatNobodyAsksForAMomentIsNotTakenForNarrow` and `RateLimiter.KeepsItsRateOnALoopThatIsOftenHeldUp`.
Each of the three failed with its rule taken out.

**Cost.** A peak can overrate a link, which takes from its reserve. An edge that is really short of processor time still lowers its site: at four runs a core, old and new builds all stalled.
