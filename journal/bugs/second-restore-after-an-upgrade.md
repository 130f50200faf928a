# A second restore undid a take-down from before an upgrade

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Under 0.2.0 or 0.3.0, two backups were taken and a channel was taken down. After the upgrade the older backup was restored, and then the newer. The channel was back.

**Cause.** After the first restore, the history no longer went on from the newer backup, so only dated rules counted. Those releases dated none. [An earlier fix](second-restore-frees-a-channel.md) had only added one more date.

**Fix.** A restore that takes over all of a history's rules also notes that history's terms: each leader, and its last position. For a backup from one of those terms, the result again has the last word on every rule, with no dates compared.
A take-down without a date keeps its time on the upload clock, so that it is not repeated for a backup from after it. That would delete what was published after `allow`.
An independent tester (a model) of the fix found that a third restore could shorten a noted term. The longer note now stays.

**Not chosen.** Dating old rules at the first restore would miss what those releases had removed.

**Tests.** `RulesAtARestore.RulesWithoutADateLastThroughAnyNumberOfRestores` and `ASecondRestoreRepeatsATakeDownOnlyForABackupFromBeforeIt`.

**Cost.** One small note for each term that a restore gives up.
