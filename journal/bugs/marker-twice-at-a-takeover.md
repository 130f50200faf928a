# A backup listed an ad marker again that the main had listed

Found by: a tester of packagers and players.

**How it showed.** The main died two segments after `CUE-OUT`. The backup's first segment had that marker once more.

**Cause.** A standby keeps its last segments. Those that it skipped as it took over passed their markers on, as lost segments do.

**Fix.** `drop_spent_markers`. Markers of skipped segments are dropped if the other source has listed the same marker: in its last three entries, or for an older segment in the last 30 s. So one that the main never reached is still listed.

**The first fix** dropped every marker of a segment that had come before the main's last. A tester of it ran the backup 4.5 s ahead, and an ad break lost its `CUE-IN`.

**Test.** `Alignment.AMarkerIsListedOnceWheneverTheMainDies` and `Takeovers.AMarkerThatTheMainNeverReachedIsListedThoughTheBackupIsFarAhead`.

**Cost.** A marker that the two sources write differently can still be listed twice.
