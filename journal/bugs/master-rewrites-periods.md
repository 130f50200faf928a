# A new master rewrote listed periods

**Found** by an independent tester (a model) of playback. dash.js stopped when a backup gave its audio another `NAME`.

**Cause.** All periods were described from the newest master.

**Fix.** A representation keeps the name with which it began, also in the checkpoint.

**Test.** `Mpd.ANewMasterDescribesOnlyNewPeriods`.
