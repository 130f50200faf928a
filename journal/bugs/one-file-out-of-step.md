# Bug: the command for one file puts the sound late

**Found by** an independent tester (a model) of the clients. An fMP4 encoder with separate audio restarted after 10 s. The manual's ffmpeg command exited with 0, and from there the sound was 10 s late.

**Cause.** The saved folder is right. ffmpeg 5.1 seems to correct the jump in timestamps twice for the sound. MPEG-TS and muxed fMP4 are not affected.

**Open.** Each rendition's playlist alone converts to the right length. But separate inputs each begin at zero, and that was not shown to keep them in step when they begin at different times.

**Test.** `one-file-out-of-step`, in `tests/known_issues/one-file.test.mjs`.
