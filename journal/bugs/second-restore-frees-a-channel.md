# A second restore made a paid channel free

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A channel was stored as free, two backups were taken, and `DELETE` made it paid. After a restore of the older backup and then of the newer, it was free.

**Cause.** After the first restore, the history no longer went on from the newer backup. Of such a history only [dated rules](restore-has-no-dates-for-rules.md) count, and a deletion had no date: it was wrongly taken to be harmless, like a lift.

**Fix.** A deletion of settings keeps its date.

**Cost.** One small note stays for each channel that ever had stored settings.

**Test.** `RulesAtARestore.SoDoesADeletionOfSettingsWhichMayHaveMadeAChannelPaid`.
