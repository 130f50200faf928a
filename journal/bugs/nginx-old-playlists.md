# The manual's nginx served old playlists

**Found** by an independent tester (a model) of specifications and players. Nine of ten viewers got one that was 14 s old.

**Cause.** `proxy_cache_use_stale updating` sets no limit on age.

**Fix.** The recipe no longer has it. That alone let all who came during a refresh through to the edge, 45 of 3,600 in one run, so a playlist's key now changes each second.

**Cost.** Those who come during a refresh wait up to 0.5 s for nginx's lock.

**Test.** "nginx serves no playlist beyond its second" in `cdn.test.mjs`.
