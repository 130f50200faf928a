# A session that began at a cut-off edge lost the length of the cut

**Found by:** an independent tester (a model) of access control.

**How it showed.** With a lifetime of 20 s, a viewer of an ended event was admitted 25 s into a cut. Its segment hung, and after the repair it got 403 at the age of 4 s.

**Cause.** The expiry counted from the clock that stood still, and was judged by the one that ran on.

**Fix.** It counts from the one that runs on. [Revocations](revoked-sessions-revive.md) allow for that.

**Test.** `ASessionThatBeginsInACutHasItsWholeLifetime` in `edge_test`.

**Cost.** If the origins really were down, such a session lasts longer, by at most the `lease`.
