# A restore that was killed and run again forgot later rules

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Killed at one of its last three renames, and run again, `restore` undid a later take-down.

**Cause.** All journals had moved to `before-restore-…`, where the second run did not look.

**Fix.** The draft's folder now stays until a restore has finished. While it is there, a data folder without a journal is read from its latest `before-restore-…`.

**Test.** `tests/end_to_end/restore.test.mjs` lays the folders out as such a kill leaves them.

**Cost.** None outside `restore`.
