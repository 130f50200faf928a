# An edge that restarted at a full house took too many viewers (partly open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two edges with `max_viewers = 40` had 34 viewers each, and about 300 newcomers waited and asked the edges themselves. After `tidewave restart` they had 91 and 126, for good. On links of 12 Mbit/s, 51 of 58 earlier viewers stalled.
If all newcomers asked a router, 34 became 35 to 41 with segments of 2 s, and 50 to 61 with segments of 6 s.

**Causes.**

1. An edge's places were unlimited until its first tick, 50 ms after its start. The masters that had waited at the kept port came before that, and were all admitted.
2. The new process counts a viewer only at its next segment, which can take a target duration. Meanwhile it gives that viewer's place away.

**Fix.** For the first, the edge works out its places as it starts. Holding newcomers until the first tick would have refused those beyond the 700 that a loop can hold, even at an empty edge.

**Tests.** `FullHouse.NewcomersWhoWaitAtAnEdgesStartGetNoMoreThanItsPlaces`, and for the second cause `FullHouse.AnEdgeThatRestartsKeepsItsViewersPlaces`.

**Cost.** None.

## What is left

The second cause can still double an edge's viewers: in one run after the fix, 34 and 34 became 53 and 76. Neither of these has been built.

| Option | What stands against it |
|---|---|
| Take no newcomer for a target duration after a start | Every restart would delay or refuse newcomers, also at an edge that is nearly empty |
| Hand the count of viewers on with the kept ports | It does nothing after a crash, or for the first restart from an older release |
