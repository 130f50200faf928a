# Chromium's sound was 2 s off for good

**Found by:** the review of release 5c03064.

**How it showed.** It happened to whoever joined while a variant waited for a stand-in, and to all after a gap in the sound or the pictures. On busy
cores it also happened with no fault, in 11 of 36 starts, and in 7 of 36 on a plain server.

**Cause.** Chromium starts each playlist three entries from its own end, plays segments back to back whatever their times, and gives a gap no time.

**Fix.** In format 4 its sessions get the last segment again for up to three gaps. Its master waits until the playlists are level.

That was not enough: 2 of 14 starts were still off, because a segment was published between its first two playlist requests. So with an audio group it
also waits for the next segment, which leaves those requests a whole segment's time.

Listing a number in all tracks together would have delayed every player by the slowest track, and left that race.

**Tests.** `Starting.ChromiumStartsWhenThePlaylistsAreLevel`, `Starting.WithSeparateSound...` and `Starting.ChromiumGetsTheLastSegmentAgainForAGap`.

**Cost.** With an audio group Chromium starts half a segment later on average, and 3 s at most. It repeats 2 s where others skip them.
