# An interrupted `revoke --lift` undid a later revocation

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The lift hung at a cut-off origin, and its command was killed. The backend then revoked the account at another origin, and got 200. When the cut healed, the session played again.

**Cause.** Revocations left no note, so the guard on orders saw nothing in between. `revoke` itself had no guard, so a late one could undo a later lift too.

**Fix.** The ledger notes which keys each entry revokes or lifts, for 30 s. An order lapses within 10 s. It is refused if the opposite was decided for one of its keys after it was given.

Two smaller notes were rejected by reasoning. With one for each channel, a busy backend would fail every lift and take-down. With one for each group of keys, it would still fail many lifts.

**Tests.** `ALateLiftLeavesALaterRevocation`, `ALateRevocationLeavesALaterLift` and `ARevocationHoldsUpNothingButItsOwnLift` in `src/ingest/ledger/orders_test.cc`.

**Cost.** Origins store each key once more, in 8 bytes, until the first order or revocation after those 30 s. That goes for the list that a restore takes over too. Caches get none of it.
