# One request for a DASH clip killed an edge

**Found by** an independent tester (a model) of playback, on 0.3.0.

**How it showed.** One variant was cut at 2 and 9 s, and another at 6 s and 1.5 s late. `manifest.mpd?start=0&end=T`, with T in the first second, gave SIGSEGV on each edge that was asked.

**Cause.** Both first segments led an interval, and both intervals had the same presentation time. A clip chose its intervals by comparing those times, so it chose none, and the writer read the last period of an empty list. In live MPDs the same mistake made periods overlap, or share an id.

**Fix.** An interval whose lead begins more than 100 ms before the last one's end now covers only what lies beyond it. Smaller overlaps are left alone, so streams with equal cuts keep their periods' starts. A clip chooses intervals by their order, so it always has the first that overlaps its range. Only answering 404 to an empty list would have refused a clip that exists, and left the live MPDs wrong.

**Test.** `UnevenBroadcasts.GiveSoundPlaylistsAndMpdsForAnyRange` writes playlists and MPDs of generated timelines. Without the fix 60 of its 100 seeds fail: 49 with overlapping periods, and 11 with two periods of one id. `tests/fuzz/manifest_fuzz.cc` drives the same generator. It makes no parts and no borrowed segments.

**Cost.** Not timed. With unequal cuts, a 0.3.0 edge lists other period starts than a newer one.
