# A restore undid lifts, and forgot members

**Found by** reading the code, after [an earlier fix](unchosen-vote-undoes-lifts.md). The tests below then showed each case.

**How it showed.**

- An origin stopped with a vote for a rule, and a restore went on without it. A second restore that read its journal undid a later `allow`, `revoke --lift` and end of a blackout.
- If another history had revoked anybody after the backup, accounts that had been let in again were revoked.
- If the backup's sequel had revoked anybody later, another history's revocations were all dropped. Nobody had known of this one.
- Edges that had joined after the backup were no longer members, and could not return once their token had expired.

**Cause.** Lifts had no dates, and revocations shared one. Members were not copied at all.

**Fix.** From level 3, [each has a date](../dates-of-lifts.md), and the latest word on each thing holds. Members are kept beside their tokens, at any level.

**Tests.** In `RulesAtARestore`: `AVoteThatNoJournalContradictsUndoesNoLaterLift`, `AnotherHistorysLiftsCountFromTheBackupOn`, `TheLatestWordOnEachAccountHolds`, `TheLatestWordHoldsHoweverHistoriesAreMerged`, `ARevocationWhoseDateIsForgottenStays` and `EdgesThatJoinedAfterTheBackupStayMembers`.
`AnotherHistorysMereVoteLiftsNothing` guards what must not change.

**Cost.** Up to about 20 MB in each origin's ledger, and a note for each channel that was ever allowed or blacked out. `restore` admits the new members one by one, so its time grows with their square: 30,000 took 16 s on a shared core.
