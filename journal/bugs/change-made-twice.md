# A change was decided twice after a snapshot

**Found by:** an independent tester (a model) of the origins.

**How it showed.** With a small `log_history`, a follower was paused during a PUT with `If-Match`. The PUT got 412, and was stored. In virtual time, settings that had been deleted meanwhile came back.

**Cause.** A snapshot has no receipts. An origin that had copied one offered all its waiting facts again, as new ones. That is harmless for uploads, but not for settings, revocations or members.
By reading, a leader that had just started, or copied a snapshot, could also take again what a lagging follower still offered.

**Fix.** After a snapshot the waiting facts fail, as their outcome is unknown. The API gives 503, and uploads are retried as after any failure. A leader takes a follower's facts only if it knows all receipts that the follower lacks.
Receipts in the snapshot would give the true answer, but need a new stored format for a rare case.

**Test.** `StaleSettings.AChangeWhoseReceiptASnapshotSkippedIsNotMadeAgain`. The leader's case has no test of its own.

**Cost.** A 503 for a request that meets a snapshot.
