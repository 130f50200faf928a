# A locked source's quick restart skipped a segment that the backup had

**Found by:** an independent tester (a model), in two records of real processes under faults.

**How it showed.** The main restarted within 2 s, and its new run began a segment later than the old one had ended. Viewers lost that segment and its ad cue, though the locked backup had uploaded both.

**Cause.** A restart went on air as soon as it had a segment. A takeover waits until the source has been silent for 2.8 s, which it never was.

**Fix.** If the shared clock shows that the restart skips a segment, and a live backup has that segment, the backup takes over. The main returns after its 10 s of probation, if it is earlier in `sources`. A source that the operator chose stays on air, as the backup may be the reason for that choice.

**Test.** `LockedTakeovers.GoBeforeARestartOnlyIfThatSkipsWhatTheBackupHas`.

**Cost.** One more discontinuity, when the main returns. The restart does not wait for a backup that lags, so one that has yet to send the segment does not save it.
