# MPEG-TS was listed under an fMP4 init segment

**Found by:** the review of release 5c03064.

**How it showed.** An fMP4 encoder restarted with MPEG-TS, or its backup sent that. The new entries stood under the old `EXT-X-MAP`, and lost it when
the last fMP4 entry slid out. ffmpeg played half of the frames.

**Cause.** HLS has no tag that cancels a map, and nothing compared containers between runs.

**Fix.** A track whose next segment has no init segment, after one that had, waits. Once the other tracks have caught up, or after 2.5 s, the event
ends and the same rows go on in a new one. This holds in every format.

Ending the event in the usual way was no use: that passes all waiting segments, and so would lose the new run's first ones. Refusing the entry in the
timeline would stop the channel. MPEG-TS followed by fMP4 is valid HLS, and stays in one event.

**Tests.** `Entries.ARunWithNoInitSegment...` and `Entries.ABackupWithNoInitSegment...`.

**Cost.** Sessions end at such a change, and players must join again. `status` does not warn of such a backup while it stands by.
