# Over HTTP/2 an edge noticed a narrowed link seconds late

**Found by** an independent tester (a model) of the fix that sends long segments in slices, which caused it. It was never released.

**How it showed.** With a `link_rate`, the site was lowered after 2 to 6 s, with 9 to 32 stalls. Over HTTP/1.1 that took 0.4 s, with none.

**Cause.** HTTP/2 left every stream with a limit out of its backlog, so a sliced segment counted as delivered at once.

**Fix.** Only streams that may send nothing are left out.

**Test.** `Http2Test.AReplyThatLeavesInSlicesCountsInTheBacklog`.
