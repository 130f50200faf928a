# A restart with another codec put its first segment under the old master

**Found by:** a tester of the packagers.

**How it showed.** ffmpeg restarted with AC-3 in place of AAC. The old event listed the first AC-3 segment under a master that said `mp4a.40.2`, and the new event lacked it.
After an end, a master that came 50 ms late gave an event of one segment with the ended run's master.

**Cause.** ffmpeg sends its master just after its first playlists. Until then a run was lent the last one.

**Fix.** If a source's last run sent its master after its first playlist, the next named run's first playlists wait at their origin for its own, for 0.5 s at most.
The first form waited in every channel that had had a master. Three tests of `Backlogs` showed that this held up restarts that send none.

**Tests.** `NextMaster.JustAfterTheFirstPlaylistKeepsAnotherCodecOutOfTheOldEvent` and `.IsAwaitedForANewEvent` failed without it.

**Cost.** A packager that sends its master only once its first playlist has been answered gets that answer 0.5 s later at a restart.

**What is left** is `late-master`. Up to the moment when a later master comes, a run that will never send one has sent the same requests, and its segment has to be
published within a second. We tried letting only a new event's master wait for 1.5 s. That delays every run that relies on the last master, which
`Entries.ARunWithNoMasterHasThatOfTheRunBefore` forbids, and it still has an end.

Where a master names no `CODECS`, as with ffmpeg's `-c:v copy`, it says nothing untrue, and the change stays in one event behind a discontinuity. The manual now says so.
