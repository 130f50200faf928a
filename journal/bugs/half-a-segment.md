# Half a segment of fMP4 stops ffmpeg and playbin3

**Found** by an independent tester (a model) of failover, who killed an edge while it sent a segment over a slow link, and read both players' sources. It is open, and lies in the players.

**Cause.** Both have passed the first half to their demuxer, which is then inside an `mdat` box. `playbin3` fetches the whole segment again (`on_download_error` in `gstadaptivedemux-stream.c`),
and ffmpeg goes on to the next (`hls.c`). Neither resets its demuxer, which reads the new boxes as samples. The old `playbin` asks for the rest by `Range`, and plays on.

**Why no server can mend it.** Only the missing bytes would, and the next request does not say how many came. A reset has the same effect as a close.
Handing each whole segment to the kernel let both play on after a killed process, but costs a segment of memory for each download and cannot help when the machine dies.

MPEG-TS is not affected.

**Test.** `tests/long/players-after-failover.test.mjs` expects ffmpeg's failure. `playbin3` played on in its one run there, where a proxy cuts the reply and the edge lives. That is untraced.
