# A test let GStreamer's old `playbin` hang, in about one run of 80

**Found by** CI, which refused a landing at "ffmpeg, fMP4 to all three origins" in `players-joining.test.mjs`. An independent tester (a model) then started that player 478 times on the same command, and 6 starts showed no picture.

**The cause is in the test.** The hang is a known fault of that player, which the manual lists: it switches rendition after its first fragment, and on fMP4 may then stop. The tests avoid it by setting `connection-speed`, with which 320 of 320 starts played.
But they did so only for a URL with `/fmp4/` in it, and this test plays fMP4 on the channel `match`. It now names its format. Its assertions are unchanged.

## Do we make it likelier?

The tester saw only 1 hang in 626 starts from a small web server in Node, so we might have. The player's log shows the same requests in the same order from both, so I suspected the speed of the replies, and served ffmpeg's own files from nginx.

| `playbin` plays, 14 at a time on two busy cores | Starts | Had not played after 20 s |
|---|---|---|
| ffmpeg's files, from nginx | 476 | 13 |
| The same command, from an edge | 476 | 5 |

The two runs came one after the other, on a machine whose load varied. They show that the hang needs no Tidewave, and give no sign that we add to it.
