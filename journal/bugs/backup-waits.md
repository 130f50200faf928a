# A live backup did not take over, or took as long as the main's longest segment

**Found by:** the review of release 5c03064.

**How it showed.** After one segment of 30 s the main's `TARGETDURATION` was 30, and a later failover took 32 s. After one of 3,600 s the backup waited for the hour.
A backup that had replaced its init segment before its first playlist did not keep the event from ending.

**Cause.** Silence was timed by the packager's current tag and longest entry. Other bytes under a name that was not yet known to be an init segment made the run a diverged copy.

**Fix.** A feed's deadline is at most the target duration that viewers have, or its second-longest entry if that is longer, and never over 60 s. A named run now forks only when a playlist
[means other bytes at one of its numbers](numbers-begin-again.md). A standby that lists an init segment or key which never came hears 412.

**Test.** `Takeovers.ALastSegmentOfAnHour*`, `ThePackagersTargetDuration*`, `ABackupMayReplace*`, and `Replies.ABackupHears*`.

**Cost.** A main that makes one long segment beside a healthy backup loses the air to it.
