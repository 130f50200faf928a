# After an upgrade from 0.3.0, origins could differ about an older event

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Under 0.3.0 an encoder restarted without its top variant, and one origin was later refilled. After the upgrade, a clip from before the restart had both variants at one edge, and only the lower at another.

**Cause.** 0.4.0 derives `earlier_masters` while it applies entries, so each origin has them only from its own last checkpoint of 0.3.0 on. Caches copy whichever state they get first. By reading, `aired`, `followers`, `believed_clock` and `expired_until` could differ likewise.

**Fix.** The first entries after the upgrade carry the leader's own channels, which replace those of every origin and cache. See [Levels](../levels.md#one-state).

**Test.** `Upgrade.OriginsHaveOneStateWhereverTheirCheckpointsWere` in `src/timeline/restatement_test.cc`. It imitates the old checkpoint by clearing the field, for one channel and for 1,000, with a lead that moves after each entry.
