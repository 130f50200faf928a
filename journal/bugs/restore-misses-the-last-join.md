# `restore` overlooked the edge that had joined last

**Found by** the test "a joined edge keeps a restore from running", which failed once on busy cores.

**How it showed.** All listed nodes were killed just after an edge had joined. `restore` did not name that edge as running.

**Cause,** by reading, as the folders were gone. The command listed the edges in each journal's committed entries. An entry is acknowledged once two origins have accepted it, which is before their journals have it as committed.

**Fix.** The accepted entry counts too, as it does in the backup itself.

**Test.** That test, in `tests/end_to_end/joining-edges.test.mjs`. It meets the case only by chance.
