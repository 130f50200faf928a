# Parts were not counted towards `max_buffered`

**Found by** an independent tester (a model). An origin with ten low-latency channels of 19 Mbit/s was cut off from its peers. It took 750 MiB for a `max_buffered` of 256, and exited under a cap.

**The cause.** Each part is a copy of a piece of its upload, and is kept and retried for 32 s until it is listed. Only the whole segment was counted. A chunked upload states no size, so it was also cut and stored while the buffer was full.

**The fix.** Parts count until they are listed or given up. While there is no room, an upload is not cut as it arrives.
I first dropped the parts that found no room. But the whole segment may be taken a moment later, and would then have been torn. So cutting only pauses, and catches up when the upload is complete.

**Cost.** With low latency, a cut-off origin holds half as many segments before it answers 503. The first version [caused another bug](parts-keep-segments-out.md).

**Test.** `TheCopiesThatPartsAreCountTowardsTheBuffer`, which fails without the fix.
