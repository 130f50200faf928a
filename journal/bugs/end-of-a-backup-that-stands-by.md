# The end marker of a backup that had not gone on air was dropped

**Found by:** a tester of the packagers, with real ffmpeg. Release 5c03064 does the same.

**How it showed.** The main was killed, and the backup was stopped in the ordinary way within a second. The event stayed live with nobody sending, in 5 of 5 runs, and would have for a day. One script or input that stops both does this, if the main's marker is lost.

**Cause.** Only the markers of the run on air and its successors counted. A backup goes on air with a fresh segment, and this one never made one.

| Option | Outcome |
|---|---|
| Let a backup that has ended go on air with no segment | Reasoned only. Its late playlists could then add a discontinuity and repeat a segment just before the end |
| **Take its end where the run on air has none, once all runs are silent** | Chosen. The old rule that a later row overrules a marker keeps a backup that is stopped for repairs from ending anything |

My first try took any marker that no row had overruled. The random broadcasts then found a false end: a main's marker, from just before its backup's only row, ended the event when that backup died. So the marker must have come after the last row.

My second try ended the event as soon as the main counted as silent. In 1 of 3,500 broadcasts with a backup (seed 960001205) the main was then only 1.5 s late, and its event was cut in two.
A false end is worse than a late one, so every other run must now have sent nothing for 30 s, the longest that a rendition may lag.

**Tests.** `MainAndBackup.ABackupThatEndsJustAfterTheMainDiedEndsTheEvent` failed in all 40 settings. Its first form, an end within 4 s, is marked as `backups-end-is-late`. The three tests after it guard against a false end.

**Cost.** If the backup is stopped just as the main is cut off for over 30 s, the event ends, and the main begins a new one. `operator_ends` prevents that.
