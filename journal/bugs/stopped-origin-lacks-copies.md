# A backup that was taken by the runbook could be refused

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed.** An origin 35 ms away was stopped and copied while streams were live, just after `status` had shown no copies missing. `restore` refused 5 to 7 of 24 such backups, as they lacked a listed file.

**Cause.** Two copies are enough for a commit, so the third origin takes an entry before its own copy has come. It then stopped at once.

**Fix.** At a stop the origin closes its journal, so that the list of files cannot grow. It then waits for the copies that it lacks, with those of the entry that it has only accepted. Waiting for a moment with nothing missing, with the journal open, might never end under load.

**Cost.** A stop takes up to 3 s longer while copies are missing. After that it logs an error and stops.

**Test.** `StoppingOrigin.FirstGetsTheCopiesThatItsJournalLists`.

**Left.** A stop must end, so copies that take longer are still missing. That is `backup-lacks-copies`, and the next test is its expected failure.
