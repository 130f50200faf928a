# A key in a `data:` URI reached the cache disks

**Found by:** an independent tester (a model) of the caches.

**How it showed.** Files of both shields and the edge held the key, beside its segments.

**Cause.** Pages hold each slot's key URI, and only key files were kept off the disk.

**Fix.** A page that has `data:` anywhere stays in memory.

**Tests.** `FillerDiskTest.APageWithAKey*`.

**Cost.** Such pages are fetched again after eviction, also when the URI is only a DRM header. Pages that an earlier release wrote stay until they expire.
