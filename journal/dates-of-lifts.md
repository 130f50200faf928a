# A date for each revocation and each lift

**The problem.** A restore can meet several histories: the backup's sequel, an old disk's, or one that ends in a vote that nobody chose. Between them the wall clock decides.
But lifts had no dates, and all revocations shared one. So [a restore undid confirmed lifts](bugs/restore-drops-lifts.md), and one history's later revocation of anybody hid all those of another.

**The rule now.** For each account, session, blackout and take-down, the latest word holds. Of another history only words from after the backup count, as before.
A lift counts there only if it was committed. So such a journal is merged twice: its committed entries in full, and then its last vote without lifts.

**Where the dates are.** There can be two million revocations, and thousands may come each second. The sizes here are calculated.

| Option | Outcome |
|---|---|
| A date beside each revocation in the timeline | 8 MB more on every edge, for what only `restore` reads. Lifts would still have no place |
| A note for each key in the ledger | About 150 bytes each, so 300 MB on each origin, and nothing to remove them by |
| Notes by bucket of keys | An edit replaces a whole note, so each key would add 6 KB to an entry of a full list |
| Dates for lifts alone, with the expiry that each lifted | A shorter revocation of the same key changes no expiry, so it would be lost |
| **A ring of 8,192 notes, each with up to 128 keys of one entry** | Chosen. About 10 bytes more in an entry for each key, and at most about 10 MB for each of the two rings |

A revocation that has left its ring counts as given when the last one to leave was. A lift that has left its ring is forgotten. Both errors keep an account revoked.
They need over 8,192 entries with revocations, or with lifts, between the lift and the restore.

**Level 2** has no rings, and dates no lift, as 0.5.0 could not store them. There every revocation of another history stays if any is later than the backup, and `restore` says to repeat lifts.

**Members** need no dates. The way to shut an edge out is to revoke its token, which is never forgotten, and a member that is gone leaves again when its lease ends.
So the sequel's list replaces the backup's, and another history adds its members as far as there is room.

**Tests.** `RulesAtARestore.TheLatestWordHoldsHoweverHistoriesAreMerged` gives random orders to four histories, merges them at once and in two restores, and compares that with one history that got every order.
