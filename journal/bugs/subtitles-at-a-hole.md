# With subtitles, one hole spoiled the time after it

**Found by** an independent tester (a model), with the recipe of the production guide. After a hole of 8 s, the video listed 8 s of gaps, and the sound 8 s of silence amid sound that was whole.

**Cause.** ffmpeg gives a WebVTT segment the video's false `EXTINF`, and WebVTT has no length of its own to correct that by. The subtitles then testified that they had had the time, so the hole stayed in run time.

**Fix.** A WebVTT entry with the same number and the same stated length as a video entry gets that entry's true length. If it comes first, and is over 1 s longer than the one before, it waits up to 2.5 s for the pictures.
Not hearing subtitles at all was considered. They would then be ahead by the hole for the rest of the run.

**Test.** `Holes.AreLeftOutOfSubtitlesToo`, with the subtitles before and after the pictures.

**Cost.** Such an entry can be 2.5 s later. Subtitles with cuts of their own [are as before](../holes.md#what-is-left).
