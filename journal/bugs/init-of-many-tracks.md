# A file that looked like a huge init segment held up an origin

**Found by:** the review of release 5c03064.

**How it showed.** Three uploads of 64 MiB, each with 880,000 `trak` boxes, held another channel for up to 4.4 s.

**Cause.** Every track was described, on the loop, and the description went into the log.

**Fix.** The first 16 are read, as for MPEG-TS.

**Test.** `Signature.ReadsOnlyTheFirstTracksOfAnInitSegment`.

**Cost.** Init segments that differ only after their 16th track are described alike.
