# hls.js never ended a stream whose last segment had a frame or two

**Found by** CI. `playback.test.mjs` waited 90 s for hls.js to end on fMP4, after many runs that had passed.

**How it showed.** With the encoder stopped at random, 1 of 70 broadcasts hung. Its last video segment had 0.08 s, and that of every other 0.16 s or more.
CI's output does not give its own last segment, so that it had this cause is inferred. The watch page hung too, and never went on to the next event.

**Wrong guesses.** I suspected [the small hole in the buffer](../players.md#hlsjs-does-not-always-end-after-a-change-of-encoder), and then a change of rendition just at the end. The log showed neither.

**Cause.** ffmpeg's `dash` muxer writes an edit list, which moves video back by its B-frames' delay, and AAC by one frame. Chromium applies that, and hls.js 1.7.5 does not.
So hls.js looks for each segment that much too late. Of one that is no longer than the shift it finds nothing, and `detectPartialFragments` marks it as a gap. A gap never counts as the end.
With the manual's recipe that is 2 of the 50 frames at which video can stop, and 1 of 86 for audio.

As a control, a plain file server served 17 chosen endings of each kind. Tidewave had no part in these:

| Encoding | hls.js hung |
|---|---|
| The manual's recipe | 7 |
| With `negative_cts_offsets` | 1, as audio keeps its edit list |
| With `use_editlist=0` | 0. Shaka Player and Chromium ended all too |
| `dash` with no B-frames, and with `ldash` | 2, and 1: a last audio segment of one frame |
| `hls` muxer, fMP4 with an audio group, without and with B-frames | 0, and 6 |
| The latter with `use_editlist=0` | 0, but its sound is then 57 ms early |
| `hls` muxer, muxed fMP4 | 5, where the sound had ended before the last segment |
| MPEG-TS, without and with B-frames | 0, and 0 |

**What failed.** An independent tester (a model) broke both halves of the first fix.

- `use_editlist=0` in the recipe stretches the first frame of sound. Each restart then put the sound 57 ms earlier in DASH players, so the recipe is as it was.
- The watch page ended the stream whenever hls.js was idle near the end. It is also idle between retries, so 12 of 24 pages lost their last sound.

**Fix.** The watch page ends the stream once its buffer is dry near the end, and hls.js has either ended each track, or appended a segment and taken it for a gap.

**Not chosen.** Leaving the segment out loses confirmed media, and removing the edit list changes the packager's bytes.

**The test was wrong too.** It asked of stock hls.js what that cannot do on any server, at a frame that chance picks. Its workload and timing stay, and it still demands `ended` with no failed request.
It gives the manual's remedy only if hls.js has the end marker and every last segment, and has taken one of under 0.1 s for a gap. `backup.test.mjs` does the same.

**Test.** `last-segment.test.mjs` stops two frames into a segment. Both of its cases failed before, the first with CI's message.

**Cost.** None on any node. The page looks twice a second.

**What is left.** Stock hls.js still hangs so. That is part of `stock-players`, and the same file expects the failure in every run.
