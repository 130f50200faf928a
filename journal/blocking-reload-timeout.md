# What a blocking reload gets when the stream pauses

**Problem.** After three target durations, `_HLS_msn` got 200 with a playlist that lacked the number. RFC 8216bis 6.2.5.2 asks for the segment or an error, and recommends 503.
The code said that a 503 would end some players. That was known only of plain reloads, and the players that it ends send no `_HLS_msn`.

**Trial.** Two builds, one for each answer. hls.js and Shaka Player watched MPEG-TS and fMP4. The encoder was killed, and started again after a pause. The machine was busy.

| Pause | Players | Played on without an error, with 200 | With 503 |
|---|---|---|---|
| 8 s | 4 | 4 | 4 |
| 20 s | 4 | 4 | 4 |
| 60 s | 4 | 4 | 3 |
| 90 s | 8 | 7 | 8 |

After the third row I believed that I had found the player that needs the 200. The fourth was to confirm it, and did not. Both misses were Shaka Player on MPEG-TS, one on each side, and neither was traced.
ExoPlayer's source answers this 503 with a plain reload. Apple's players were not run.

**Choice.** 503. The viewer keeps its place meanwhile. The wait that the edge itself imposes on Chromium's first request still ends in 200.
