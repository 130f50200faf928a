# A vote that was never chosen made a restore undo lifts

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The leader was cut off, got an upload, and was stopped. A restore of its folder undid a later `allow` and two lifts. If its journal was only read for the rules, a lifted blackout came back.

**Cause.** `restore` appends a journal's last vote, which may have been acknowledged. The others had chosen another entry there, so the two logs looked like two histories.

**Fix.** A vote that changes no rule is left out when histories are compared. The backup keeps it, so no acknowledged segment is lost.

**Not chosen.** Dropping every vote that another log contradicts. An earlier restore of a backup that is one entry shorter contradicts it too, and an acknowledged take-down would be lost.

**Tests.** `RulesAtARestore.AVoteThatWasNeverChosenUndoesNoLift`. `AVoteForARuleCountsAsItMayHaveBeenAcknowledged` guards what must not change.

**Cost.** `restore` holds one more copy of the ledger's notes.

## A vote for a rule

If the vote itself was for a rule, `restore` still warned of another history and undid later lifts.

**Fix.** `restore` asks whether the origins chose another entry in the vote's place. If any journal shows that, nobody was told that the rule had taken effect, and the vote is dropped.
A journal shows it by its committed entries alone: its list of terms has a later entry after the same leader's, and that entry is not the vote. A restore also adds entries, which nobody chose.
So each restore now notes that its entries are its own, and carries over how far each leader's entries were followed in the history that it gives up.

A vote that no journal contradicts may have been acknowledged, and counts as a committed entry does. So after an earlier restore that lacked it, it is another history, with that warning.

**Not chosen.**

- Giving the vote's rule a date, and letting a later lift overrule it. Lifts have no dates. Revocations share one, so a lift of any key would overrule an acknowledged revocation of another. And a lift that was never chosen would open a channel that the cluster had kept closed.
- Telling a restore by the history's new name. That was the first idea, but a start of all nodes renames the history too.

**Found on the way.** The new test failed with no vote involved. A journal whose rules an earlier restore had taken over counted as another history, and brought a lifted blackout back. It is now left out.

**Tests.** `RulesAtARestore.AVoteForARuleThatWasNeverChosenUndoesNoLift`, `ARuleThatWasOutvotedStaysOutThroughRestartsAndRestores`, `NorDoesALiftCountThatWasNeverChosen` and `OneVoteDoesNotOutvoteAnother`.
