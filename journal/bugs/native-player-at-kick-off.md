# The watch page's native player failed at an event's start

**Found by** CI, as `edge-watch-events.test.mjs` failed now and then.

**How it showed.** The page said "Playing" for 20 ms, then that playback had failed, and played 3 s later. That happened in 2 of 8 joins that had waited for the event.

**Cause.** Chromium's own player gave `DEMUXER_ERROR_COULD_NOT_PARSE` when it joined a live playlist that had only just begun.

**Fix.** The page waits for three segments first. It costs one more request for a playlist. Other pages that use this player still have to retry.

**Test.** That test now also fails on any error of the player.
None of 10 such joins failed afterwards.
