# After an upgrade from 0.3.0, origins can differ about an older event (open)

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** Under 0.3.0 an encoder restarted without its top variant, and one origin was later refilled. After the upgrade, a clip from before the restart had both variants at one edge, and only the lower at another.

**Cause.** 0.4.0 derives `earlier_masters` while it applies entries, so each origin has them only from its own last checkpoint of 0.3.0 on. Caches copy whichever state they get first. By reading, `aired`, `followers`, `believed_clock` and `expired_until` can differ likewise.

**Fix.** None was tried. Entries could say which release wrote them, so that those of 0.3.0 derive nothing. Or the first leader could hand its state to the others. Either changes how every stored folder opens.

**Test.** The known issue `upgrade-parts-the-origins` in `src/timeline/changes_of_encoder_test.cc`. It imitates the old checkpoint by clearing the field.
