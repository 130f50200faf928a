# Newcomers who joined near a gap gave up or hung

**Found by:** the review of release 5c03064.

**How it showed.** For 4 to 6 s after a lost segment of sound, Chromium gave up, hls.js showed nothing, and `playbin3` never started.

**Cause.** They started at the `EXT-X-GAP`. Its forms had been tried only on players that were already playing.

**Fix.** In format 4 the master of a player in a web page, or of GStreamer, waits until the gap has left the last four entries. It is admitted first,
so the wait is no sign of load. Chromium mostly gets no such gap (bugs/chromium-out-of-step.md), and otherwise waits too.

| Other option | Why not |
|---|---|
| Leave that number out of every track | It drops segments that came in time, for one lost language. |
| Begin a newcomer's playlist after the gap | Each session would need its own text, and would start with one segment in hand. |
| Hold every player's master | ExoPlayer, AVPlayer and ffmpeg would pay for nothing. |

**A fault of the first fix.** It counted the four entries in the gap's own track. `playbin3` chooses its start in the pictures, so it still met the gap
if the sound's next segment was published first. That failed the players' test once in four runs, and 6 starts of 6 with the pictures 0.7 s late. The
entries are now counted from the end of the shortest playlist.

**Tests.** `Starting.HlsJsAndGStreamerStartOnceAGapIsOutOfTheirWay`, `Starting.AGapMustBeOutOfTheWay...`, and `players-joining.test.mjs` with real players.

**Cost.** Those newcomers start up to 8 s later. With segments of over 2 s the gap can outlast that, and a track that has stopped is not waited for.
