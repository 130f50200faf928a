# Behind the manual's nginx, a crowd waited 5 s for a key

**Found** by an independent tester (a model) of specifications and players. 46 of 50 waited over 2 s.

**Cause.** Under `proxy_cache_lock`, each waited for a copy that is never stored.

**Fix.** Keys bypass the cache.

**Test.** Only the tester's script, as the fault shows only in time taken.
