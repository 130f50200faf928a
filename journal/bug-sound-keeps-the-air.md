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
