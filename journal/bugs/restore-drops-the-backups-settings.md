# A restore dropped the backup's stored settings

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A channel was stored as paid, and backed up. The origins came up empty, a backend patched `retention`, and the operator restored. Only `retention` was left, so the channel was free.

**Cause.** All of a channel's settings had [one date](restore-has-no-dates-for-rules.md), so a history that never knew the backup's replaced them whole.

**Fix.** Each setting that a request names or removes gets its own date, and a restore takes only those from another history.
An independent tester (a model) of the fix found that a `PUT` then no longer removed a backup's `require_entry = false`. So `PUT` and `DELETE` also date all settings at once, and a removal of all is committed even if nothing is stored.

**Not chosen.** Merging the two documents would let an old disk's untouched `require_entry = false` win, and bring removed settings back. Refusing would leave only `--undo-rules`.

**Tests.** `RulesAtARestore.AnotherHistoryChangesOnlyTheSettingsThatItWasGiven`, and the restore after a fresh start in `tests/end_to_end/restore.test.mjs`.

**Cost.** One small note for each setting that a channel ever had stored, where there was one for the channel.
