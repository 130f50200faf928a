# A takeover dropped true ad cues as repeats

**Found by** an independent tester (a model), on real processes. [The fix for repeated cues](backups-cues-repeated.md) caused it, and no release has it.

**How it showed.** Both encoders had the same words. Of 11 scripted takeovers, 8 lost a cue that the program before that fix listed, and one ended a break early.

- With breaks of 6 s back to back, the backup's `EXT-X-CUE-OUT` was dropped, though its `EXT-X-CUE-IN` stood just before it.
- A backup that was 4 s ahead lost the next `time_signal` in a run of 6 s ads.
- It also lost the end of a 6 s break that was stated by Adobe's `EXT-X-CUE`, in hexadecimal, or with a `splice_command_length` of 0xFFF. In a unit test, so did an encrypted section.

**Cause.** The old source's last marker counted as in force whatever came after it. All sections that could not be read had one meaning, and so had all ads of a run. The offsets themselves were right: they were compared with the parsers of mpegts.js and Comcast's scte35-go.

**Fix.** A marker is no longer in force after another of its style, or once its break has had its length. A section that cannot be read means only itself. The meaning includes `TYPE`, the UPID and `segment_num`. Equal words are matched first, and in order. Unless the encoders are locked, an entry that is dated after all that the track has listed repeats nothing.

Matching equal words first was not enough alone, as a source that stands by keeps only its last few seconds, and so has often forgotten the cue before.

**Test.** `OtherForms.*`, `OwnWords.AreNotNeededToTellShortAdsApart`, `CuesAtTakeovers.Keep*` and `CuesAtTakeovers.BeginABreak*`. `cue_fuzz` reaches the parser, which no fuzzer did.

**Cost.** In doubt a cue is repeated, as in 0.5.0: if the backup's clock is ahead and its words differ, or if it lags across two breaks that touch, or by a whole break.

**What is left.** If dates, UPIDs and numbers show nothing, the next ad's cue from a backup that is ahead looks just like the last ad's from one that lags and has its own words. It is still dropped, which 0.5.0 did not do. That is `short-ads-at-a-takeover`. A cure needs a stored record of the cues that a standby has forgotten.
