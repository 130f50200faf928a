# A test sought where dash.js can hang

**Found** by looping the restart case of `dash.test.mjs`: 5 of 48 broadcasts, on busy cores.

**How it showed.** A latecomer to an ended event sought from the first period into the last, and then stood with empty buffers and asked for nothing.

**Cause.** A race within dash.js 5.3's `StreamController`. The target is already buffered, so the browser ends the seek at once, while `_handleOuterPeriodSeek` is still emptying the buffers.
If the timer of `_startPlaybackEndedTimerInterval` fires in those 10 ms, it takes the old period for played out, and switches with no seek time. The seek's own switch is then dropped.
No request is made in that time, and a restart needs a new period, so no server can help.

**The test** now has dash.js play through the first period and into the last, which it did not before, and only then seek. Shaka Player still seeks across periods, as a second reader (a model) asked.

**Also seen,** only with 96 pages on eight cores:

- If the MPD gains a period while the last segment of the old one is being fetched, dash.js appends that segment with the new period's offset. It skips 2 s, or hangs.
- Shaka Player once asked for nothing after a seek. That was not traced.
