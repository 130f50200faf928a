# A source whose video had died kept the air with its sound

Found by: a tester of the packagers, on real processes.

**How it showed.** The main's video stopped, and its audio group or subtitles went on. A healthy backup stood by for good, and the video playlists listed only gaps.
The other way round, a backup with only sound took the air when the main was late once and never gave it back, and it held off the end of the event.

**Cause.** Life was judged by family, and audio that is cut like the video is in the video's family. Every test of a dead source had stopped all of its renditions, or cut its audio otherwise.

**Fix.** `pictures.cc` says when all of a run's variants are overdue: a target duration and 0.8 s after their last playlist. From then on the run counts as silent whatever its rows do,
the backup goes on from the time of its last video, and the variants wait no longer at rows that only its sound has. A run in that state takes over only with a variant's segment, and holds off an end for one more target duration.

A variant with only sound does not count. The first fix counted it, and so missed real ffmpeg, which offers its audio group as a variant too.

A backup whose only video so far is a short first segment is alive for as long as its tag says, up to 10 s. A simulated broadcast had ended its event just before such a backup's second segment.

**Regressions of that fix,** found by a tester of ingest, and mended.

| What showed | Cause | Fix |
|---|---|---|
| With one long GOP in both encoders, the air went to the backup and back, and a video segment was lost | The backup was not yet overdue itself, and took over with its sound | It needs a whole segment of pictures that came after the main's was due. So a backup that is 1.6 s behind takes over 0.8 s later than the first tests demanded. Until then it sends what one does that is late with the main, and those tests were changed |
| On a channel with only sound, a playlist that had stopped kept the backup off the air | Any track that was not known to be sound counted as pictures | Only the variants of the run's own master count, and all of them if none has pictures. That also covers radio with subtitles, and ffmpeg's master in a run with no video |

**Not changed.** A source that lists `EXT-X-GAP` is alive: it says that there is nothing to show, and a backup of the same input usually says the same. `tidewave switch` overrules it.
Rows still set the time of silence where the variants have not stopped, so that little else moves: 15 of 1,500 varied broadcasts are listed otherwise than before, and none wrongly.

**Tests.** `StoppedVariants.*`, with audio and subtitles in both cuts. Those with the video's cuts failed before, and so did all that end the event. `OnlySound.*`. Seed 42001218 of `RareVariedBroadcasts.*`.

**Cost.** Video that is 0.8 s late beside punctual audio now brings the backup on, as it did beside audio with cuts of its own. If a whole main dies and the backup has only sound, viewers get nothing.
If both are late together and the backup is ahead, it takes over once, and the time of the wait is listed twice.
A backup that dies after its first segment can delay the end by up to 10 s.

The needless takeover is marked as `video-late-or-stopped`. So is the first form of two tests, which had demanded a takeover within 11.1 s also from a backup that lags, and now allow up to 11.9 s.

The last check of the promises found two more faults of this fix. A backup that sent no master was not judged by its pictures: it is now judged by the master on air (`.MakeTheMainGiveWayToABackupThatSendsNoMaster`).
And a backup that is over a segment behind still takes over when both are late, and then gives the air back, which lost a segment in 4 of 4 scripted runs. When the main's video is overdue, that backup's is still coming on time, just as if the main's
had stopped for good. This is marked too. The fix stays, as without it a main whose video has died keeps the air until an operator switches.

## Late together: a second attempt

The first takeover by a backup that lags cannot be avoided. But the run that comes back first knows something: its own video has just been overdue.
So a run whose variants were all overdue, and came back since the last video on air, now waits until those on air have been overdue for as long and 2.5 s more. It waits for at most 10 s, and only while sound goes on on air.
Its segments are kept meanwhile. This is `awaits_late_pictures`. It holds back a backup that is ahead, and a main that would take the air back from one that is behind.

Scripted runs with 2 s segments, the backup from 6.1 s ahead to 5.9 s behind, and video that is 2, 4, 6 or 10 s late. Each row has 124 runs, before and after:

| Video | Sound's cuts | No takeover | There and back | Video lost | Video repeated |
|---|---|---|---|---|---|
| Held in both | The same | 25, 81 | 38, 5 | 69, 10 | 38, 38 |
| One long GOP in both | The same | 46, 93 | 30, 0 | 25, 1 | 30, 30 |
| Held in both | 1.5 s | 8, 65 | 52, 7 | 47, 14 | 52, 52 |
| One long GOP in both | 1.5 s | 37, 84 | 39, 0 | 5, 1 | 39, 39 |
| The main's dies, the backup's is held | The same | 0, 0 | 0, 0 | 34, 52 | 43, 43 |
| The main's dies, the backup's is held | 1.5 s | 0, 0 | 0, 0 | 24, 52 | 52, 52 |

No run of the first four rows got worse. On real processes, a backup 0.2 s ahead no longer took over, and one 2.3 s behind kept the air, where a segment had been lost on the way back.

**What was tried first.** Waiting only where sound makes the video's rows left the long GOP at 25 runs with a loss, and sound with its own cuts as it was. Without keeping the standby's segments, the fifth row had 79.

**Cost.** The last two rows: if the main's video dies just when the backup's is late, the takeover comes 2.5 s later, and later still by as much as the backup is ahead, up to 10 s in all. On real processes it came at 18.0 s in place of 15.7 s.
A backup that is ahead then skips its lead, as at any takeover. Before, it often took over on the first playlist of its backlog, which seemed new.

**What is left.** A backup that is over a segment behind takes over once, and repeats its lag: each encoder dates by its own clock, so nothing says which of its segments viewers have had.
Where the two are further apart than the pause is long, one is on time again before the other is late, as with two unrelated faults. All the losses that are left in the first four rows are at 3.9 s apart or more. Both stay `video-late-or-stopped`.

**Tests.** `LateOrStopped.ABackupThatIsAheadAndLateWithTheMainChangesNothing`, `.ABackupThatHasTakenOverSoKeepsTheAirAndLosesNothing` and `.ALongGopChangesNothingIfTheBackupIsAheadAndSoundIsCutOtherwise` failed before. The two `.ABackupThatWasLate*` bound the cost.

**A tester of that fix found a further cost.** With sound in 6 s segments, a main that has died altogether seems to have sound for a while. If the backup's video was paused for 4 s just then, it took over 1.9 s later than before and lost a video segment: 6 of 6 real runs, against none.
216 scripted runs in virtual time did not show the loss, so it has no test of its own. The fix stays, as this needs two faults at once, and a long GOP needs none.
