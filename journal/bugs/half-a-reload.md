# `reload` applied a bad file on the nodes that accepted it

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A file that only the edges refuse, as with a missing `country_database`, went into force on origins and shields. The command failed, and left the cluster on two files.

**Cause.** Each node checked and applied its files in one step.

**Fix.** The order `check-reload` runs a reload's checks and changes nothing. `reload` gives it first, and so do the commands that reload before an edit.
A node that gives no verdict holds nobody up. Joined edges get the operator's file with the order, up to 48 KiB. At first they judged their own old copy, or were not asked: an independent tester (a model) of the fix found both.
A node's objection could keep a revocation from the rest, and a thief's node could object on purpose. So `--partly` skips the check, and the runbook uses it after a theft.
A file that changes between the two orders can still be applied in part, which the command reports.

**Test.** `tests/end_to_end/whole-changes.test.mjs`.

**Cost.** Each node reads its files twice. A node that hangs between the roll call and the check adds 5 s.
