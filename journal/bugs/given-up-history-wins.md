# A given-up folder and an old backup outvoted the kept history

**Found by:** the author of [an earlier fix](empty-origin-takes-a-given-up-history.md), who left it as a limit.

**How it showed.** All three origins start: one on the kept history, one on a folder that a restore gave up, and one on a backup from before the two parted. If the last copied the given-up one first, those two joined and served it.

**Cause.** Two starting origins could outvote the third if neither folder had been empty. But a folder from before the fork says as little as an empty one.

**Fix.** Each origin tells where its log ended when it started. Two outvote the third only if that one says that its log continues neither of theirs. Otherwise nobody joins, as beside an empty folder, and the operator chooses.

Preferring the history with the later restore would need no operator. It was not built, as only wall clocks could order two restores.

**Cost.** Such a cluster now also waits if the old folder happened to copy the kept history.

**Test.** `GivenUpBesideAnOldFolder.TheyDoNotOutvoteTheKeptHistoryWhenAllStart`.
