# Greedy downloads can make an edge underrate its link (open)

**How it shows.** In `share-greedy`, 2 of 42 small runs lowered their site, and 1 of 4 at full size refused all its newcomers. Nobody stalled. The small runs had about a core each.
The one whose log was read was lowered before the crowd came, and the full-size run refused from its first newcomer on, so the crowd's size is not the cause. The small form is in CI, which it can therefore fail.

**Two causes,** from traces of 16 runs at a time on contended cores.

1. **Fixed.** The downloads leave a backlog, and the pacer cuts its rate to 40% to drain it. The new rule that believes what a late link has carried then read the pacer's own rate as the link's: all 7 traced runs.
   That rate now counts only if it is clearly below every pace of its second. My first try asked whether the backlog was shrinking, which swings too much to tell.
   Under that load 27 of 96 runs lowered before, and 7 of 48 after, against 2 of 16 for 5c03064. Cost: `audio-halve-link` misses in 7 of its 200 seeds, not 5.
   `Link.ThatCarriesAllThatThePacerGivesItIsNotTakenForNarrow` failed before.
2. **Open.** The capacity that is measured during the burst can come out below the demand: 15.8 MB/s for a link of about 30, in the one run traced. With 70% for newcomers in place of 85%, a smaller error refuses them.

**Not chosen.** Ignoring a full link for some seconds after excess would also put the ceiling off when the link really narrows beside a download, and then viewers stall.

**Test.** The scenario's own limits. In simulation `slow-readers` misses in 4 of 1,000 seeds, and `greedy-token` in none.
