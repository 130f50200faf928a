# A test let GStreamer's old `playbin` hang, in about one run of 80

**Found by** CI, which refused a landing at "ffmpeg, fMP4 to all three origins" in `players-joining.test.mjs`. An independent tester (a model) then started that player 478 times on the same command, and 6 starts showed no picture.

**The cause is in the test.** The hang is a known fault of that player, which the manual lists: it switches rendition after its first fragment, and on fMP4 may then stop. The tests avoid it by setting `connection-speed`, with which 320 of 320 starts played.
But they did so only for a URL with `/fmp4/` in it, and this test plays fMP4 on the channel `match`. It now names its format. Its assertions are unchanged.
