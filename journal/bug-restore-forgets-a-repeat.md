# Two more ways for a restore to undo a setting

**Found by** a second reader (a model) of [the merging of settings](bug-restore-drops-the-backups-settings.md).

**Fixed.** With two histories given up, one's older setting outlived the other's later PUT or DELETE. The date of "all settings" removed settings, but kept none from being adopted afterwards. It now does both, at no cost.
`ReplacingAllSettingsAlsoRemovesThoseOfAnotherHistory` failed before.

**Open,** as `restore-forgets-a-repeat`. A request that changes nothing on the origins that get it is not committed, and so has no date. The backup's value then wins.
Committing every request would cure that, but a scheduler's repeats would then change the ETag, unlike in 0.3.0. That was not tried. `restore.test.mjs` expects the failure.
