# Routers sent newcomers to a drained edge's closed port

**Found by:** an independent tester (a model), who ran `make test` from a clean clone. `joining-edges.test.mjs` failed once.

**How it showed.** hls.js got a fatal `manifestLoadError` through a router, just after some edges were drained and an origin was killed.

**Cause.** The dead origin and the router's count of free places were suspected first. But it takes only the drain: an edge with no viewers closed its port at once, while
routers still went by its last free places. With two of three edges drained, newcomers were refused a connection until 77, 135 and 160 ms after the command, in three runs of three.
The failed run left no log, so that it had this cause is an inference. It starts its player within that time.

**Fix.** An edge with a name of its own keeps its port open for as long as its figures are believed anywhere, and a second more for the redirect to be followed.
Meanwhile it sends newcomers on. `remove` waits for the same time, which the edge reports. An edge that has only its site's name still closes at once, as players then try the next address.

Asking the routers whether they have heard was the other way. But any full edge redirects too, and one that is cut off would hold up the drain.

**Test.** `Drain.ThePortOutlastsTheFreePlacesThatRoutersHaveHeardOf`, which failed without the fix. One on real processes passed on the old program in its one run, and was not kept.

**Cost.** Such an edge closes, or is removed, at least 2.1 s after its drain began.

**Not covered.** An edge that dies or is stopped without a drain: that is the known issue `dead-edge-counts-too-long`.
