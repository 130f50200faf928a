# A short `log_history` paused publishing

**Found by:** the review of release 5c03064.

**How it showed.** With `log_history = "1 KiB"`, publishing paused for over 1 s in 4 of 92 random runs. In virtual time, a follower 40 ms away took 61 snapshots in 3 s.

**Cause.** The history dropped entries that a sound follower still lacked. A snapshot comes from the disk, and was itself behind the history on arrival.

**Fix.** The history keeps what is not yet synced in the journal, and what a peer in contact lacks, up to 64 MiB.

**Test.** `Origin.AShortHistoryStillHolds*` and `OneSnapshotIsEnough*`.

**Cost.** Up to 64 MiB while a peer catches up or the journal cannot be written.
