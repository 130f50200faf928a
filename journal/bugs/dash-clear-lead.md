# DASH dropped a segment at the end of a clear lead

**Found** by an independent tester (a model) of players, with Shaka Packager's `--clear_lead 6`. The audio's discontinuity came 1.6 s after the video's.

**Cause.** An interval took only segments of its lead's discontinuity sequence, so it lacked audio and was left out. Audio whose tag came earlier did the same.

**Fix.** It also takes one segment across a discontinuity, on either side, if the track's timestamps and init segment go on there. Tags that are more than a video segment apart can still cost time.

**Test.** `Mpd.LeavesOutNoTimeWhereTimestampsRunOnThroughUnequalDiscontinuities`.
