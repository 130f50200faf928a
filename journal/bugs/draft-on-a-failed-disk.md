# A draft on a failed disk had its records billed twice (partly open)

**Found by** an independent tester (a model), on real processes, before [the draft](session-log-loses-minutes.md) was released.

**How it showed.** Remount the log's disk read-only while viewers play, move `session_log` to another disk, and reload. Then mend the first disk, and move the log back. Clients had counted 28,990 bytes, and the two logs had 42,595. Before there were drafts the sums were equal.

**Cause.** The edge took its records along to the new log, and ignored that it could not remove their draft. On its return it took that draft for one of a crash.

**Fix.** An edge recovers a draft only at its first visit to a path. It tries every second to remove one that it had to leave, so that no later process finds it.

**Tests.** `SessionLogThatMoves` in `src/node/session_files_test.cc`.

**Cost.** Two calls a second to the failed disk, on the log's own thread, until it is mended.

## What is left

The draft stays if the edge ends before the disk is mended, or if the disk was unmounted. A later process that is pointed there cannot tell it from a crash's.

| Option | Verdict |
|---|---|
| Leave the draft's records to the draft, and write them to no other log | Never twice, but they are lost whenever the disk is replaced, which is the usual end |
| Note the old draft beside the new log | A process that starts on the old path does not know where that note is |
| Keep the draft in the node's own folder, whatever the log's path | It would cure this, but that folder can be on the failed disk too. Not tried |
