# A cache that obeys RFC 9111 could reuse no pull

**Found** by an independent tester (a model) of specifications and players. Apache's `mod_cache` stored nothing.

**Cause.** A reply to a request with `Authorization` needs `public`.

**Fix.** Pulls of all but keys have it.

**Test.** `OtherCdn.PullsNeedTheKeyAndNoSessionOrPlaceAndMayBeCached`.
