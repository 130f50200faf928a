# After `retention` was raised, older replays stopped when the origins did

**Found** by an independent tester (a model) of the operator's tools. Once the old value had passed, a cached replay got no answer without a quorum.

**Cause.** The raise was only in the origins' notes. Edges went by the event's first value, and so held what they thought other edges might have dropped.

**Fix.** A raise is an entry of the timeline, `GrowRetention`. Those in the notes of older data folders become entries at the next sweep.
An edge's own settings would not do, as the origins may not have them.

**Tests.** `RaisedWindows.CountAfterTheLastUpload` and `Lease.ARangeLastsForARetentionThatWasRaised`.
