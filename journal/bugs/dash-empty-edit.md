# No player could play an MPD whose timestamps began late

**Found** by an independent tester (a model) of specifications and players. With ffmpeg's `dash` muxer and `-output_ts_offset`, both showed nothing.

**Cause.** The offset is an empty edit, which the MPD counted and players ignore.

**Fix.** A stream notes an edit of over 500 ms, and the MPD leaves it out.

**Test.** `Mpd.LeavesOutAnEmptyEditThatPlayersIgnore`.
