# The manual's nginx served old playlists

**Found** by an independent tester (a model) of specifications and players. Nine of ten viewers got one that was 14 s old.

**Cause.** `proxy_cache_use_stale updating` sets no limit on age.

**Fix.** The recipe no longer has it. Requests that come during a refresh now reach the edge too.

**Test.** "nginx serves no playlist beyond its second" in `cdn.test.mjs`.
