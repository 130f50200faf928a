# Chromium gave up at a repeated segment of MPEG-TS

**Found by:** a developer (a model), in runs of the project's own tests and tools.

**How it showed.** On MPEG-TS with an audio group, a restart left the pictures one segment short. Their last segment was listed again, and Chromium's
player failed with "Parsed buffers not in DTS sequence". The [fix for its sound](chromium-out-of-step.md) then spread that to any lost segment of
pictures, which it had survived before.

**Cause.** Repeats had been tried on fMP4 alone. In MPEG-TS it takes a repeat of sound, but not of pictures. Probably its demuxer gives out a segment's
last picture together with the next segment's first, whose time is then earlier.

**Fix.** In format 4 a gap remembers whether the master offered its track as sound. Chromium gets a repeat in MPEG-TS only then, and otherwise the gap.
A newcomer waits for a gap that it would be shown to pass, as other players do. The mark is on the slot because the master can change, and a listed
entry must not.

A discontinuity before the repeat also worked, 2 of 2. It was not built: that player's playlists would need discontinuity numbers of their own.

**Tests.** `Starting.ChromiumGetsNoPicturesInMpegTsTwice` and `Starting.ChromiumWaitsForAGap...`, which failed before, and `ShortAtARestart.*`. The real
player now gets past both cases, and five newcomers near the gap started in step.

**Cost.** The gap takes 2 s from its buffer. After the restart that emptied it, and it stuttered from then on in 3 runs of 3, as it can after any such outage.
