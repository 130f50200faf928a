# A DASH clip lost its video where the sound had dropped out

**Found by** an independent tester (a model) of the clients.

**How it showed.** After a dropout of 5 s in the feed's audio, 3 of 10 DASH clips lacked video that the whole replay had, or were refused.

**Cause.** We first guessed at gaps from ingest, but there were none. ffmpeg counts the hole towards one segment's `EXTINF` (5.7 s, with 0.7 s of media), and puts it within the next one's timestamps (0.02 s, with 5 s).
A clip chose its segments by the former, and an MPD reads them by the latter.

**Fix.** If a clip's last segment of a rendition reaches the cut only by its stated length, the clip waits for the next one and has it too.

**Test.** `Clips.HaveTheirSoundThoughItIsInTheSegmentAfterItsTime`.

## A clip that ends just after the dropout

With stock ffmpeg, dropouts of 5 and 14 s, and clips at every cut, 6 of 84 still lacked their last segment or got 404.

**Cause.** ffmpeg stamps the segment after the long one as if that had been short, so it lies within it. An interval judged how far its sound reached by its last segment.

**Fix.** It goes by the furthest, and so does an event's end in its MPD. That mended only the shorter dropout, so the segments' lengths also count end to end, as they do in HLS.

**Test.** `Mpd.KeepsTheTimeOfALongSegmentOfSoundThoughTheNextOnesTimestampsStepBack`.
