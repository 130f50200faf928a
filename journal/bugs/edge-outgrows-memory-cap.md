# With default settings an edge outgrew its memory cap

**Found by:** the review of release 5c03064.

**How it showed.** With 400 MiB and one viewer it ended with `std::bad_alloc` after 200 segments of 2 MB. With 600 MiB it lived, but took
its own cache for pressure, and refused newcomers with no viewer left.

**Cause.** Its default `cache_memory` was 512 MiB whatever the cap, and nothing compared a value that was set with the cap.

**Fix.** A cache may take the cap less 64 MiB and a quarter (256 MiB at most), and always a quarter. An edge refuses newcomers when less
than 15% of the cap or of a gigabyte is left, so a full cache alone is never pressure. The default is no more than that, nor than half.
`check`, a start and a reload refuse more, on shields too, and so does a node that is told to restart, before it stops. An origin at first did not check its `max_buffered` then, and stayed down. `check` knows only the cap that it runs under itself. A router has no cache,
and its connections' limit already followed the cap.

**Tests.** `safe-defaults.test.mjs`, "a cache that cannot fit...", "an edge refuses a restart...", its twin for an origin and "an edge under a cap...".

**Cost.** Under 1 GiB an edge caches less by default. A limit on data also counts each loop's whole stack, which this rule does not.
