# `restore` refused a backup with 2,000 stored channels

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After the backup one channel's settings were deleted, and another's stored. `restore` exited with 1, and offered only `--undo-rules`.

**Cause.** It repeated the changes in the order of their names, so the new channel found no room. Invitations had the same fault.

**Fix.** Removals and revocations go first.

**Test.** `RulesAtARestore.RemovalsMakeRoomInFullTables`.

**Cost.** None.
