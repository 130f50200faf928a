# A herd of requests for one old segment cost over 100 origin fetches

**Found by:** the review of release 5c03064.

**How it showed.** With caches that the live end filled, 500 requests at once for an old segment cost 9 to 105 origin fetches.

**Cause.** A body that found no room was not kept, at the edge or the shield. Requests beyond their session's share are let go one at a time, and each began a new fetch.

**Fix.** The live end leaves an eighth of `cache_memory` to rewinds. And a shield asks the origins again for what it has evicted no sooner than a second after it got it, and
collects the requests meanwhile. So the count depends on time, and not on the audience.

**What is left.** Shields that cannot hold the window must fetch an evicted segment again or refuse it, and refusing breaks promise 2. So four fetches cannot hold for them.

**Tests.** `SmallCaches.*`. A herd of 5 s cost 1,253 fetches, and now 2. Forty segments in turn, for 10 s, cost 161 each, and now 12. `RewindsKeepToFourFetches` is expected to fail.
`StoreTest` was given 8/7 of its memory, so that two live bodies and no third fit, as before.

**Cost.** An eighth less for the live end. A rewind through a thrashing shield can wait a second.
