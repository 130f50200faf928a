# A hinted part gets 404 when the encoder restarts

**Found by** our own trials of low latency, and again by an independent tester (a model) of the core.

**Open,** as `hinted-part-404`.

**Cause.** A new run's first segments have no parts, so the part that was hinted never exists. Shaka Player reports the 404 as critical error 1001.

A later tester also saw it after push's uplink had stalled for 10 s, in 6 of 13 stalls. Most likely the hinted segment then comes whole from the backlog.

**The attempt.** A trial build answered it with a part that has no media, as [at an event's end](last-hint-fails-shaka.md). Real players watched ffmpeg be killed and started again, three times in each run.

| Longest freeze | 404, one run | No media, two runs |
|---|---|---|
| hls.js | 0.2 s | 0.2 s |
| Shaka Player | 1.6 s, with error 1001 | 29.5 and 30.6 s, with no error |
| The same, ignoring dates | 0.4 s, with error 1001 | 2.1 s, with no error |

So the error is what gets Shaka Player going again, and the 404 stays. A run whose first segment had parts could make the hint true. That has not been tried, as origins learn a run's file names from its first playlists.

**Test.** `LowLatency.AHintThatARestartVoidsGetsNoError`.
