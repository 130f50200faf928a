# Uploads that a cut held up begin an event after the end

**Found by:** a tester of the packagers, with real ffmpeg. Release 5c03064 does the same. **Open,** as `held-up-past-the-end`. No fix was tried.

**How it shows.** One of two encoders is cut off from before the end until after it, even one that only stood by. Its held-up uploads then begin a new event, in 12 of 12 runs. That either replays the last seconds and ends,
so that `previous.m3u8` leads to it and not to the real event, or has one segment and stays live. Sessions of the real event keep theirs.

**Cause.** An end passes only what each run had listed by then, and a segment is fresh by its time of arrival.

**Left to try.** Pass a known run's segments whose place in that run, by their lengths, lies before the end. An encoder that was paused sends the same, and would then lose as much as its pause was long. Dates do not help, as ffmpeg adds them up from lengths.

**Remedy.** `tidewave end` bars every encoder that is running, so use it with `operator_ends`.

**Test.** `Runs.WhatACutHeldUpOfABackupBeginsNoEventAfterTheEnd`, expected to fail.
