# An origin whose data folder hangs does not exit

**Found by** an independent tester (a model). It is open, and older than the change that lets other nodes stop beside a hung folder.

**How it shows.** Mount a FUSE file system with no server over an origin's `data_dir` while a stream runs, and send the origin SIGTERM. It logs `stopped`, and was still there 40 s later. With no such mount it ends.
The other origins carry the stream, so the cost is the wait until a supervisor kills it.

**The cause,** by reading. `FolderDisk` in `src/net/io/disk.cc` joins its threads when it is destroyed, and some are inside calls that never return.
They use the disk and its scheduler afterwards, so they cannot simply be left behind, as the thread of `DiskLane` is. No fix has been tried.

**Test.** `tests/known_issues/hung-origin.test.mjs`, which is expected to fail. It puts a pipe in the journal's place.
