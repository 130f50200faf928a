# Viewers who could not be moved waited 3 s for a ceiling

**Found by:** the review of release 5c03064.

**How it showed.** With `?stay`, behind a proxy, or on another scheme than their neighbours' names, the viewers of a halved edge stalled: 13 and 15 of 60 seeds, on a link and a processor.

**Cause.** The controller counted the site's room for 3 s, whether or not anybody could use it.

**Fix.** Every half second of moving, a tenth of the excess must have left. Otherwise the room counts as none, and the site is lowered. This needs no list of the reasons
for which a move can fail. Demanding a quarter lowered 1 site of 60 whose moves were working.

That was not enough. The trial takes a second, and `stayers-link` still stalled in 13 of 400 seeds. So each loop now also looks at one playlist request a tick, and notes whether a
redirect could take that session anywhere. If over a quarter of the sessions could not go, the room counts as none from the start. Trying remains for all other reasons.

**Test.** `stayers-link`, with no stall in those 400 seeds, `stayers-processor`, and `Redirecting.AnEdgeKnowsWhoCannotBeMovedBeforeItMustMoveAnybody`.

**Cost.** Such an edge lowers its site even where moving the others would just have done.
