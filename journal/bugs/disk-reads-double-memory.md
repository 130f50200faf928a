# A replay from disk doubled a cache's memory

**Found by:** an independent tester (a model) of the caches.

**How it showed.** After one replay, an idle node with a `cache_memory` of 256 MiB held 488 MiB.

**Cause.** Bodies from disk stayed on the heap of the thread that read them, which keeps what is freed. All others lie in pages that eviction unmaps.

**Fix.** The thread that checks a file also copies it into such pages.

**Tests.** `FillerDiskTest.WhatComesFromDisk*`.

**Cost.** One more copy for each read, off the loop. Bodies under 64 KiB stay on the heap, wherever they come from.
