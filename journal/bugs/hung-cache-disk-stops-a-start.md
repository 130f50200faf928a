# With a hung cache disk, a node neither started nor restarted

**Found by:** an independent tester (a model) of the caches.

**How it showed.** With `cache_dir` on a FUSE mount that never answered, a restarted edge and a new shield were still down after 40 s.

**Cause.** The main thread opened the folder, and joined the disk's threads at a stop.

**Fix.** `open_expendable_disk` does both on a thread of its own. A stop waits a second for it. A deadline for opening was dropped, as a disk that is only slow would stay unused, and unswept, until the next restart.

**Tests.** `ExpendableDisk.*`.

**Cost.** Two more hand-overs between threads for each operation. A folder that cannot be opened now also counts in `tidewave_cache_disk_errors_total`. Linux cannot end a thread in an uninterruptible wait, so a driver that hangs in that way still holds up the end of the process. That was not tried.
