# A restore undid revocations, take-downs and paid settings

**Found by** a design review.

**How it showed.** After `restore`, revoked accounts and join tokens worked again, a channel that had been taken down was served, and one that the API had made paid was free.

**Cause.** The rules are in the same log as the segments, and the restore took the whole log back.

**Fix.** `restore` reads the journals that it is about to set aside. If one is later than the backup, its rules are decided again on top of the backup, as ordinary facts (`src/origin/storage/later_rules.cc`).

- *Which is later?* Positions and the stream clock go back at a restore, so with either a second restore would lose what the first had kept. Moving the stream clock on would expire the restored segments.
  The upload clock never goes back, and nothing expires by it, so it gives the order. An earlier journal must not count: its take-down could delete an event that began after an `allow`.
- *Lifts are not kept.* A denial that the backup has stays. That errs on the safe side, as before.
- *Deleted settings.* Origins that began afresh lack every stored setting. The first rule compared positions, and an independent tester (a model) of the fix freed a paid channel by running afresh for long enough.
  Now a setting is deleted only if the later journal names the same leader for the backup's last entry.
- *A take-down by mistake* is a reason to restore, so `--undo-rules` gives the old behaviour.

If no journal on that machine can be read, the rules are lost with it, and `restore` says so.

**Test.** "what was denied after the backup stays denied" in `tests/end_to_end/restore.test.mjs`.
