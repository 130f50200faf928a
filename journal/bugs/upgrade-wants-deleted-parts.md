# After a low-latency event, origins missed parts that 0.3.0 had deleted

**Found by** an independent tester (a model) of the operator's tools. It was a regression of the fix for a first part's early 404.

**How it showed.** After the upgrade `status` called four files lost, `restart` stopped at the first origin, and `restore` refused a whole backup.

**Cause.** That fix kept one more segment's parts when an entry is applied. Replaying an older journal then listed parts that its writer had rightly deleted.
Any change to how a stored entry applies has this risk.

**Fix.** Only the count of that segment's parts is needed. It is kept as a name, and its files are no longer in use.

**Test.** `LowLatency.AFirstPartOutlastsTheSegmentThatNamesIt`.
