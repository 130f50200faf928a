# A backup listed an ad marker again that the main had listed

Found by: a tester of packagers and players.

**How it showed.** The main died two segments after `CUE-OUT`. The backup's first segment had that marker once more.

**Cause.** A standby keeps its last segments. Those that it skipped as it took over passed their markers on, as lost segments do.

**Fix.** `drop_spent_markers`. Markers of skipped segments are dropped if the other source has listed a later time, or the same marker in its last three entries. So one that the main died just before is still listed.

**Test.** `Alignment.AMarkerIsListedOnceWheneverTheMainDies`.

**Cost.** A marker that only the backup has is not listed if the main has already covered its time.
