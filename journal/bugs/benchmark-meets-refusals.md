# Rounds of the benchmark failed on refusals and closed connections

**Found by:** a developer (a model), in runs of the project's own tests and tools.

**How it showed.** `--measure joins` failed with 503, over TLS only since the reserve grew to 30%. `--measure cadence` with full-size TLS failed in every round.

**Cause.** A newcomer that fetches one segment and leaves keeps its place for 7 s, so the edge was full before it was two thirds busy. And the warm-up left 16,000
connections that had asked only for a master. The edge now closes those beyond half of its descriptors, so the measurement began with a storm of handshakes.

**Fix.** Both are the edge's right, so the load changed. Joins slow down until none is refused, the audience on the path shrinks by a fifth after a refusal, and the warm-up also asks for a playlist.

**Test.** A round takes a minute and three quiet cores, so `EdgeWithFewPlaces.*` give the search for a pace a model of an edge, and
`LoadTest.AConnectionHasJoinedOnlyWhenItHasHadAPlaylist` uses real connections. Each of the three fails without its part of the fix. Each failing command passed afterwards.
The path was tried with a `max_viewers` that forced refusals.

**Cost.** Joins over plain HTTP are measured on a core that is only a quarter busy.
