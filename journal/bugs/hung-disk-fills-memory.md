# A hung disk could hold a gigabyte of copies, whatever the memory cap

**Found by:** a tester of the core, by reading. It was shown in virtual time only.

**Cause.** `max_buffered` follows the cap, but counts only an origin's own uploads. Its peers' copies waited for the disk under a fixed limit of 1 GiB.

**Fix.** That limit is now `max_buffered` too, within 64 MiB and 1 GiB.

**Test.** `HungDisk.HoldsNoMoreCopiesInMemoryThanTheOriginMayBuffer`.

**Cost.** Under a small cap, a disk that hangs for a moment has more to repair afterwards.
