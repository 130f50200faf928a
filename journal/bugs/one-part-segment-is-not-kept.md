# Keepers dropped a segment of one part after 20 s

**Found by:** an independent tester (a model), who checked the origins' bound.

**How it showed.** A low-latency encoder restarted after a segment's first part. A viewer who rewound to that segment 25 s later cost a second origin fetch, with no fault.

**Cause.** Such a segment has its part's checksum. Parts are stored as spare copies, which go when they leave the live end. The segment's prefetch found that copy, and left it spare.

**Fix.** The prefetch of a whole segment makes a spare copy a kept one, and writes it to the cache's disk.

**Test.** `OriginBound.IsOneForASegmentOfOnePart`.

**Cost.** None.
