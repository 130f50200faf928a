# Freezes that were only printed

A review of eased tests found that `site-loss.test.mjs` and `low-latency.test.mjs` measured each player's longest freeze, and passed whatever it was.
The second had also stopped asking for the top rendition after its kills.

Each now has limits that come from the manual, plus the lag of the test's own timer:

| Player | Limit | From |
|---|---|---|
| Its site goes silent | 10 s | What a rehearsal asks of a lost site's viewers |
| Its site is killed or cut off | 4 s, and 6 s for ffmpeg | Promise 4. ffmpeg has no buffer, so it waits 2 s for each segment anyway |
| Low latency | 1.15 s | Its buffer |

We played each file 22 times, on two or three cores of a busy machine. Two runs of the first failed, with ffmpeg frozen for 15 s, and we suspected that the cut-off edge had sent it to the silent site.
That was wrong. It was the second step, which kills the backup that ffmpeg had been sent to, and the manual says that such a player stops when its site is killed. That step had always
waited for hls.js and Shaka Player only, so it limits only those.
