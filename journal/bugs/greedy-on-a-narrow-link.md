# One greedy session stalled everybody on a narrow link

**Found by** a developer (a model), who added a greedy session to the simulation of full edges. It was not played on the real programs.

**How it showed.** On a full link of 6 Mbit/s, about every viewer stalled, in all of 40 runs.

**Cause.** So that it is never starved, excess always got 640 KB a second on each loop, counting 32 KB for each request. That is little for a processor, but more than the reserve of such a link.

**Fix.** When nothing is spare, excess gets at most 5% of the link. Nobody stalls in 640 runs.
Lowering the one rate cured it too, but would have left about one small request a second, and a proxy's masters are among those. So bytes have a limiter of their own.

**Cost.** On a full link of under 100 Mbit/s a loop, downloads and the watch page's scripts are slower.

**Test.** The case `greedy-on-narrow-link`.
