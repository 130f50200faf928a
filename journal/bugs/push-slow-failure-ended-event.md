# A script that was slow to fail ended the event

**Found by:** an independent tester (a model) of ingest.

**How it showed.** With `sleep 5` before the RTMP recipe's `exit 1`, a dropout gave viewers `EXT-X-ENDLIST`.

**Cause.** ffmpeg writes its marker also when it fails, and push held that only 3 s for the exit code.

**Fix.** If the command has started other processes, push holds it for a minute. It also holds it while it drains a command that has exited, which could take 5 s. The manual states both limits.

Holding every marker until the exit was rejected: a packager that lives on could never end an event. Until it exits, nothing tells it from one that will fail.

**Test.** `Receiving.TheEndMarkerOfAScriptWaitsAMinuteForItsExitCode`, and "a script that is slow to fail does not end the event" in `push.test.mjs`.

**Cost.** A script that lives on after a true end ends the event after a minute, not 3 s.

**Left.** A script that takes over a minute to fail still ends it, as does a lone process that takes over 3 s. That is `slow-failure-ends-the-event`, and `Receiving.TheEndMarkerOfAnEncoderThatIsSlowToFailEndsNothing` is its expected failure.
Its twin, `TheEndMarkerOfAnEncoderThatLivesOnEndsTheEvent`, does the same for 7 s and needs the end, so a longer wait only moves the limit.

The cost breaks the bound of 4 s on an end, so it is a known issue too: `script-ends-late`, with `Receiving.TheEndMarkerOfAScriptThatLivesOnEndsTheEventInTime`.
No wait suits both scripts. A late end is the lesser fault, since a false one cannot be taken back. `tidewave end` does not wait.
