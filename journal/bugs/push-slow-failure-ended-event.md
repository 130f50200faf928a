# A script that was slow to fail ended the event

**Found by:** an independent tester (a model) of ingest.

**How it showed.** With `sleep 5` before the RTMP recipe's `exit 1`, a dropout gave viewers `EXT-X-ENDLIST`.

**Cause.** ffmpeg writes its marker also when it fails, and push held that only 3 s for the exit code.

**First fix.** If the command had started other processes, push held the marker for a minute. That only moved the limit: a lone process that took over 3 s to fail still ended the event, and a script that lived on after a true end ended it a minute late.
Holding every marker until the exit was rejected then, as a packager that lives on could never end an event.

**Fix.** Nothing that push can see tells those two apart, but the operator knows. So a marker waits for exit code 0, or for push's own stop, however long that takes. `--ends-at-marker` passes it on at once. Both timers and the search for child processes are gone.
The default is to wait because a false end cannot be taken back, while a missing one takes `tidewave end`.

**Test.** `Receiving.TheEndMarkerOfAnEncoderThatIsSlowToFailEndsNothing`, its twin `TheEndMarkerOfAnEncoderThatLivesOnEndsTheEventInTimeIfPushIsToldSo`, and two cases in `push.test.mjs`.

Since 0.6.0 a held marker [counts after ten minutes without uploads](../vouched-ends.md).

**Cost.** A packager that keeps running between events needs the flag.
