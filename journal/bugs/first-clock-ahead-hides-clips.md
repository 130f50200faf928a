# A first encoder whose clock was ahead hid all later clips

**Found by** an independent tester (a model) of the release. An encoder began an event an hour ahead, and a backup with the right time took over. Once a page was sealed, clips of the backup got 404.

**Cause.** Four places assumed that dates only rise. The oldest page's latest date was a floor for every range, and so was the latest date that had expired.
A start-over began at the first slot that ended after its time, which was the event's first. And a range beyond the newest slot was taken to be still to come, though a page had it.

**Fix.** A floor is never above the earliest time that later slots have. A start-over passes over slots that are dated far later, if others have its time.
`start=0` still means the first slot: in such an event it becomes 1 ms before the earliest time.

**Test.** `Sealed.ClipsOutliveAFirstEncoderWhoseClockWasAhead`.
