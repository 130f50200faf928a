# After a restore, origins waited for a shield that had stopped

**Found by:** the author of [an earlier fix](restore-rewrites-entries.md), who left it as it was.

**How it showed.** A shield that was overlooked in a restore tells the origins of later entries, so they wait. They went on waiting after it was stopped or restarted, until they were started again themselves.

**Cause.** A shield's word was kept for the life of the process, since a crash looks like a stop.

**Fix.** `tidewave restore` shows that the operator has given the entries up, and only it writes a sound journal with entries and no vote. Beside such a journal, a shield's word lapses 3 s after it last gave it.

Letting it lapse always would be wrong. Origins that started on the wrong folders by mistake would drop confirmed entries as soon as that shield crashed. They still wait, for the right folder or a restore.

**Test.** `Starting.AfterARestoreTheyWaitForAShieldWithLaterEntriesOnlyWhileItCalls`. `Restoring.*` guards the other case.
