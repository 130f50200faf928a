# The scrub never read the disk

**Found by:** the review of release 5c03064.

**How it showed.** In 35 s an origin read 126 MB, and none of it came from the device.

**Cause.** The scrub kept every page in use. It also read at most 1,000 files a second, whatever `scrub_rate` was.

**Fix.** A read of the background lane first drops the file's clean pages. The limit on files now rises with `scrub_rate`, one for each 128 KiB, and the manual states it.

**Test.** `DiskTest.ABackgroundReadGoesToTheDevice`, which skips itself on a file system with no device.

**Cost.** Real reads at up to `scrub_rate`, and of the journal every 10 s. Rewinds and repair read the device too.
