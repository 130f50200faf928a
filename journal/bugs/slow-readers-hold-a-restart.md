# One slow reader held a restarting edge's viewers up for a second

**How it showed.** `change-upgrade` missed its segment wait in CI, with 672 ms at p99.9. Repeated runs showed waits of just over 1 s in 12 of 18, on b94c155a too, and one more miss.

**The cause.** A stopping edge waits up to 1 s for its connections to end, and in a restart new connections wait in the listen queue meanwhile. I first suspected a connection that had asked nothing, or the broker's new wait of 1 s.
Sampling the sockets showed that it was always a slow reader, whose reply lay in the kernel, and who had taken nothing for 1 to 13 s. Another second could not help it.

**The fix.** The edge no longer waits for a client who has taken nothing for half a second. In seven runs since, the longest wait was 134 ms. The test is `AStopWaitsForAHeldRequestButNotForAClientThatHasStoppedReading`.
A download that is making progress still holds a restart for up to 1 s.

## The other failures of that CI run

| Test | Cause |
|---|---|
| The fuzzer of redirects | A real overflow: a node with no table of places yet subtracted from the earliest time. The result was not used. It is mended |
| Two tests of players at a gap in the sound | They lost surround sound to get a gap, and that now gets silence. They use AAC's Main profile instead, with the same assertions. Browsers refuse its name, so their uplink calls it LC |
| `playbin` did not start on fMP4 | It looks like the [known hang](../../docs/reference/playback.md) of one start in 70. Not traced further |
| `overload-processor` took 1,487 ms from publish to fetched | It looks like `slow-when-full`. Four more runs took 465 to 686 ms, and four of b94c155a 464 to 588. The test's limit is unchanged, so it can fail again |

## The next CI run

| Test | Cause |
|---|---|
| "blocking reloads that are held cannot fill the memory" | A real regression, in 4 of 24 runs, against none of 24 on b94c155a. A waiting request's named step lay inside it, and made every held request larger. It is now allocated only when there is one, and 48 of 48 runs passed |
| `night-in-regions-short` waited 639 ms at p99.9 while a shield stuttered | Not traced. [The same miss](../slow-shields.md) was thought to be mended. The limit is unchanged, so it can fail again |
