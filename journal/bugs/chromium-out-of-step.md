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

## A slow start

**Open,** as `chromium-starts-out-of-step`. With 18 players on three busy cores, some Chromium viewers still had their sound 2 to 4 s ahead. The lost segment in that script was first blamed, but it is not needed.
Between its first two playlist requests Chromium downloads a whole video segment to learn its codecs. If the next segment is published meanwhile, the audio playlist ends later.

A proxy held single requests for 2.5 s, for two viewers each.

| Held | Sound ahead by |
|---|---|
| Nothing, or the first video playlist | 0 |
| The first video segment, or the first audio playlist | 2 s |
| The first video segment, and the audio playlist got an earlier `EXT-X-START` and a longer `HOLD-BACK` | 2 s. Chromium ignores both |
| The first video segment, and the first audio playlist lost its last entry | 0 |

So only an older playlist cures it. An edge would have to know that a request is the session's first for that URL, and all that tells is a missing `If-None-Match`.
A later request without that header would get a playlist that goes backwards, against promise 3. So that was not built. Muxed audio avoids the fault.

**Test.** `Starting.ChromiumsFirstTwoPlaylistsEndAlikeThoughItsFirstSegmentIsSlow`, which is expected to fail.
