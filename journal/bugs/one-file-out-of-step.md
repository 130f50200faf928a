# Bug: the command for one file puts the sound late

**Found by** an independent tester (a model) of the clients. An fMP4 encoder with separate audio restarted after 10 s. The manual's ffmpeg command exited with 0, and from there the sound was 10 s late.

**Cause.** The saved folder is right. ffmpeg 5.1 seems to correct the jump in timestamps twice for the sound. MPEG-TS and muxed fMP4 are not affected.

**Fix.** The manual's commands convert each part between two discontinuities alone, and join the parts.
Converting each rendition alone was not tried further: by reasoning, a run whose sound is shorter than its pictures would put all later sound early.

**Test.** `tests/end_to_end/one-file.test.mjs` runs the manual's commands, also on such runs.
