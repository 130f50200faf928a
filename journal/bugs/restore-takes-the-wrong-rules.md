# `restore` kept older rules, and claimed to keep some that it had not seen

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Origins had run for a moment on Monday's disks. A restore of Tuesday's backup then repeated Monday's take-down, which deleted Tuesday's event, and made a paid channel free. And on a fleet it said that later rules stay in force, though the one origin that it read had missed them.

**Cause.** A whole journal counted as later if its upload clock was, and a mere start advances that. Other machines' journals were not read.

**Fix.** The leaders of the two logs show where they part. Only settings that were stored after that are kept, and only take-downs from after the backup. A blackout has no date, so that of a parted history can only add countries.
Stopped origins cannot be asked, so `--rules-from` takes a copy of a second journal. Without it the message names the one origin that it speaks for.

**Test.** `RestoredRules.OfAnOlderDiskThatRanAgainAreOnlyThoseGivenSince`, and "what was denied after the backup stays denied" in `tests/end_to_end/restore.test.mjs`.

**Cost.** One more step on many machines. An older disk's revocation or blackout that the backup had lifted comes back.
