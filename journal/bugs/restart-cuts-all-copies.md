# `restart` cut all three copies of one long segment

**Found by:** a tester of the operator's tools.

**How it showed.** ffmpeg sent fMP4 to all three origins. With segments of 6 or 8 s, 2 of 5 runs of `restart origin` lost a whole segment, and playlists stood still for up to 18.6 s. No acknowledged upload was lost.
Segments of 2 s lost none. 5c03064 does the same.

**Cause.** The dash muxer opens each upload when its segment begins, and does not retry. `restart` rested 2 s between origins, so all three went within 4.4 s.

**Fix.** An origin counts as back once it has listed two more segments of each live channel, as the second of them began after its start. That holds for the last origin too, so a script that names one at a time is safe.
Channels that have ended or stalled are not waited for. After 90 s the command warns and goes on. It uses only figures that 5c03064 reports too.

**Options.** A rest of one target duration needs a new figure, which the origins lack during the upgrade. At first the wait came on top of the 2 s rest. That took 15.1 s for three origins with 2 s segments,
and pushed the third past the end of the small `change-upgrade` scenario. Now the two overlap.

**Test.** `Waiting.ARestartedOriginListsTwoSegmentsOfEachLiveChannelFirst`, and `Waiting.NotForAChannelThatHasEnded…` for idle channels. The tester's case lost nothing in 5 of 5 runs with 6 s segments,
and in 5 of 5 with 8 s segments and every node on 5c03064.

**Cost.** `restart origin` took 4.7 s. It now takes 11 s with 2 s segments, and up to six segments in general. It took 20 s beside a channel of 6 s segments that had just fallen silent, and still 4.7 s once that counted as stalled.

## A standby, and a first segment

That wait follows the encoder on air. A standby with much longer segments, or a broadcast that had listed nothing yet, could still lose one. This was found by reading.

**Fix.** Each origin reports the age of the oldest upload that is still arriving. `restart` also waits until none is older than the restarted origin's return.
Waiting for each source's longest segment was the first plan, but nobody knows the length of a first one. Origins of 0.5.0 do not report the age, so the first wait stays.

**Tests.** `Waiting.ARestartedOriginIsNotBackWhileAnotherHasAnUploadFromBefore` and `ServerTest.KnowsSinceWhenItsOldestUploadHasBeenArriving`.
"a long upload that no playlist lists" in `tests/end_to_end/restart.test.mjs` loses all three copies with 0.5.0, and now one.

**Cost.** An encoder that hangs in mid-upload holds `restart` up until the origins close that upload, after 60 s.
