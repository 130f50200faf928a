# One file with a corrupt length aborted an origin at every start

**Found by:** a tester of the core.

**How it showed.** Bit 40 of a stored object's length was set. The next scrub ended the origin with `std::bad_alloc`, and so did each restart.

**Cause.** A read asked for as much memory as the file claimed.

**Fix.** A read ends 1 MiB into a hole that is longer than the largest upload, so the file counts as damaged and is replaced. That covers the journal too, whose length has no bound to check against.
Stopping at the first hole of any length was the first idea, but some file systems store an upload's zeros as holes. Where a file system reports no holes, memory that is refused is now a failed read.
The scrub also charges no file more than the largest upload, or that one would have used up its allowance for hours.

**Test.** `DiskTest.AFileWhoseLengthIsCorruptReadsAsDamagedAndNotAsWhole`. With the fix the tester's origin lived, and was repaired after each of three restarts.

**Cost.** None.
