# A backlog that began before an end was lost whole

**Found by** an independent tester (a model) of the fixes to ingest. It came with [an earlier fix](slow-uplink-taken-for-a-backlog.md), and was never released.

**How it showed.** A source starts while its uplink is down, and another source ends the event. When the uplink returns, the new event lacks all that push had spooled, also what was made after the end.

**Cause.** The tail of a backup that has stopped must not begin an event. While a backlog comes, nothing shows whether its source lives, so all of it was refused.

**Fix.** `hold_backlog` refuses only what was made before the end. The rest stands by. It begins the next event once the run sends a segment on time.

**Test.** `SlowUplinks.LetASourceFromBeforeTheEndBeginAnEventOnceItHasCaughtUp`. `SlowUplinks.LetNoBackupThatHasStoppedBeginAnEvent` holds the other side.

**Cost.** A stored field, `Run::is_held_back`. A stopped backup's tail now gets 202 as a standby's, once its playlists list nothing from before the end. Like any standby's segments, those of a backlog are kept for 60 s after they came.
