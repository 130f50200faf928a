# A backup that had been cut off never went on air, or got the main's init segment

**Found by:** the review of release 5c03064.

**How it showed.** A named fMP4 backup was out of reach for 12 minutes, and then the main died. The backup was told that it stood by, and the channel stayed off the air. An unnamed one
got an untrue 412 after 45 s. After 12 minutes its segments were listed under the main's init segment.

**Cause.** An idle run was forgotten with the only record of its init segments. Two unnamed sources were merged after 30 s of silence, so the backup became the main's successor.

**Fix.** Each source's newest run is remembered while the event is live, and [its files](old-files-forgotten.md) with it. Sources stay apart while they have files of their own.
A standby that lists a file which no origin has gets 412.

**Test.** `Keeping.ABackupThatWasCutOffHasItsOwnInitSegment`: named and unnamed, after 40 s, 12 minutes and over an hour.

**Cost.** None.
