# Viewers who rewound killed an edge

**Found by:** an independent tester (a model) of the caches.

**How it showed.** 280 viewers each took another old segment of 2 MB in 4 s. An edge with 512 MiB ended with `std::bad_alloc`.

**Cause.** A body stopped counting when the store evicted it, though a reply still held it. Disk reads and fetches within a site had no limit in bytes.

**Fix.** [Bodies carry their own charge](../memory-charges.md), and every rewind waits for room.

**Tests.** `FillerTest.BodiesThatRepliesHold*`, `FillerDiskTest.ReadsWait*`.

**Cost.** Rewinds wait, and the cache shrinks, while replies hold the spare memory.
