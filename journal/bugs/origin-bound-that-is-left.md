# Where the bound on origin fetches is still broken

**Found by:** the review of release 5c03064.

## Distant origins: fixed

**How it showed.** With healthy origins 350 ms away, a segment cost three fetches and not one. On a long real path that was 2 of 816 segments.

**Cause.** A shield learned how long fetches take only from fetches, for each size apart. So the first of each size had 300 ms in all.

**Fix.** The shield's polls already measure the way. Three times the quickest of the last 32 is the least that is added to its patience. One slow origin does not lengthen that.

**Test.** `OriginBound.IsOneWhenAHealthyOriginIsFarAway`, which was expected to fail.

**Cost.** None on a near path. On a far one the first hedge comes as late as all later ones did.

## A healthy node that is slow for once: `slow-counts-as-faulty`

In a long rehearsal with no fault, 12 of 21,084 segments cost two or three fetches. No design gives exactly one.

Take an origin that gets a request and says nothing for a time *t*. In one history it then answers. In another it has hung. Until *t* the shield sees the same in both, whatever
it asks, since an origin can hang after any message. In the second it must ask another origin in time for promise 4, so it does so at some *T* under 4 s. Then the first history, for any *t* over *T*,
costs two fetches. So "healthy" must mean "answers within *T*", and only *T* can be chosen.

A longer *T* makes the case rarer, and is paid for by every segment that a faulty origin or shield catches. A keeper and an origin may be faulty together, which is 2 *T* on top of the listing's own delay.
The guard for that is 1 s, and the limit of four fetches holds either way. So *T* stays at 300 ms. On full links the third fetch is made on purpose, as it spares the link a copy.

## Shields that cannot hold the window: `small-shields`

Let the retained segments be *W* bytes, and all caches together *M*, with *M* < *W*. One viewer reads all of them, *k* times within the retention. Promise 2 allows no refusal. At the start of each pass the caches hold
at most *M*, and only origins have the rest. So the origins send at least *k* (*W* - *M*), and some segment at least *k* (1 - *M* / *W*) times. That passes any fixed bound as *k* grows, for every rule of eviction.

| Way out | Why not |
|---|---|
| Refuse the fifth fetch, or put it off | Breaks promise 2, which comes first. It is put off for a second, so the audience does not count |
| Refuse such a configuration | *W* depends on what packagers will send. Refusing their uploads instead would stop a live stream for the sake of rewinds |
| Shields keep segments on disk | That is a larger *M*, with the same proof |

No fix is left to try for either.
