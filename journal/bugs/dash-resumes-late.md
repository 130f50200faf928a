# After lost audio, DASH leaves out a segment that has most of its sound

**Found** in virtual time, from a lead: with undated 6 s audio and lost segments, a clip of under a second once had no audio.

**The lead.** Of 43,400 clips of 0.4 s in 200 such broadcasts, 6,130 had pictures and no sound. In each, the sound of those pictures had been lost. No playlist lacked sound that had come.

**How it shows.** Another 546 had pictures and sound by HLS, but no MPD. In the case that was traced, a lost audio segment ended just over 0.1 s into the video segment.

**Cause.** `IntervalReader::member_of` gives a track up if its first slot in the interval is a gap. An interval without sound is left out, live too.

**It is open,** as `dash-resumes-late`. Passing over the gap would let live periods begin with up to half a segment of no audio. That needs runs of real players, and was not tried.
`Clips.OfUnderASecondLackOnlySoundThatWasLost` expects the failure.
