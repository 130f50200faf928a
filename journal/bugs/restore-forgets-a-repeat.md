# Two more ways for a restore to undo a setting

**Found by** a second reader (a model) of [the merging of settings](restore-drops-the-backups-settings.md).

**The first.** With two histories given up, one's older setting outlived the other's later PUT or DELETE. The date of "all settings" removed settings, but kept none from being adopted afterwards. It now does both, at no cost.
`ReplacingAllSettingsAlsoRemovesThoseOfAnotherHistory` failed before.

**The second.** Origins on old or empty disks were told to make a channel paid, which it was there already. A restore then put the backup's `require_entry = false` back.

**Cause.** A request that changed nothing was not committed, and so had no date. Nor was a `null` dated if its setting was not stored. The first fix missed that, which the end-to-end test showed.

**Fix.** Every request is committed. The ledger dates a repeat, but leaves the settings' version alone. So the ETag stays, as in 0.3.0, and no upload or edge has to take the settings anew.
A channel takes one change in each round of 0.1 s. Repeats do not count as that one, or many at once would queue up.

**Not chosen.** Storing a repeat like a change would give a scheduler's repeats a new ETag.

**Tests.** `ChannelApiTest.ARepeatOnOldDisksOutlastsARestore`, and "what was denied after the backup stays denied" in `tests/end_to_end/restore.test.mjs`. `RepeatsKeepTheETagAndDoNotWaitForEachOther` guards what must not change.

**Cost.** A repeat waits for one more commit, and overwrites its settings' dates. There is still one date for each setting that a request has named for a channel.
