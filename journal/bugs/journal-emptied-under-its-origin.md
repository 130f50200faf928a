# An origin whose folder was emptied under it never started again

**How it showed.** An independent tester (a model) emptied a running origin's folder, and restarted it 1.5 s later. Each start said that another release had written the journal.

**Cause.** An append created the file, which then began with an update. Its checksum was right, so it was taken for a header that this release cannot read. Only the scrub, every 10 s, would have rewritten it.

**Fix.** An append fails if its file is gone, so the next write is a whole checkpoint. That also covers a `journal.compact` that somebody deletes. A file that was only cut to nothing still takes appends, so a journal that begins with an update now counts as damaged, and the origin joins from its peers.

**Tests.** `BadJournalDisk.AnOriginWhoseJournalIsDeleted*` and `JournalFormat.AFileThatWasEmptied*` both failed without the fix.

**Cost.** That origin does not vote for a second.
