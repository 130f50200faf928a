# Chromium could not play the manual's fMP4 command

**Found by:** the review of release 5c03064.

**How it showed.** It showed one picture, switched up, and gave up with "Segment queue never had any data", on a plain server too. The players' test
had failed once at Chromium's start on fMP4, on busy cores.

**Cause.** Its requests showed it. With no B-frames the `dash` muxer lists the other variants one segment later than the first. Chromium fetches a
segment, switches up, and finds a playlist that ends sooner. When playback begins its queue is empty, which it takes for a long pause
(`HlsRenditionImpl::CheckState`), and it quits if the next reload has nothing new.

Any packager's variants are that uneven for a moment at each segment, and longer on busy cores. That fits the test's failure, of which no record was
kept.

**Fix.** In format 4 Chromium's first request for a playlist that is behind the others waits for that playlist's next segment. The manual's command
has `-bf 2`, which keeps its variants level.

The first try held each of its reloads that had nothing new. 4 of 6 starts still failed, and the others dropped frames at every segment. Blocking its
page for up to 7 s at its start (72 starts) and plain load (280) gave no failure.

**Tests.** `Starting.ChromiumNeverSwitchesToAShorterPlaylist`, and `players-joining.test.mjs`, which plays both commands in all six players.

**Cost.** That request waits for up to one segment.
