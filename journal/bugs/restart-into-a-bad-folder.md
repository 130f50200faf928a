# An origin restarted into a `data_dir` that it could not use

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a wrong edit of `data_dir`, `restart` stopped the origin, and it did not come back.

**Cause.** The check before a restart tried ports, memory and secrets, but not the folder.

**Fix.** It opens the new folder, and reads whose journal is in it.

**Test.** `tests/end_to_end/restart.test.mjs`.
