# A vote that was never chosen made a restore undo lifts (partly open)

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The leader was cut off, got an upload, and was stopped. A restore of its folder undid a later `allow` and two lifts. If its journal was only read for the rules, a lifted blackout came back.

**Cause.** `restore` appends a journal's last vote, which may have been acknowledged. The others had chosen another entry there, so the two logs looked like two histories.

**Fix.** A vote that changes no rule is left out when histories are compared. The backup keeps it, so no acknowledged segment is lost.

**Not chosen.** Dropping every vote that another log contradicts. An earlier restore of a backup that is one entry shorter contradicts it too, and an acknowledged take-down would be lost.

**Tests.** `RulesAtARestore.AVoteThatWasNeverChosenUndoesNoLift`. `AVoteForARuleCountsAsItMayHaveBeenAcknowledged` guards what must not change.

**Cost.** `restore` holds one more copy of the ledger's notes.

## What is left

If an origin was cut off and stopped with a vote for a rule that was never chosen, `restore` warns of another history, and can undo later lifts. The known issue `unchosen-rule-undoes-lifts` shows it.
