# After lost audio, DASH leaves out a segment that has most of its sound

**Found** in virtual time, from a lead: with undated 6 s audio and lost segments, a clip of under a second once had no audio.

**The lead.** Of 43,400 clips of 0.4 s in 200 such broadcasts, 6,130 had pictures and no sound. In each, the sound of those pictures had been lost. No playlist lacked sound that had come.

**How it shows.** Another 546 had pictures and sound by HLS, but no MPD. In the case that was traced, a lost audio segment ended just over 0.1 s into the video segment.

**Cause.** `IntervalReader::member_of` gave a track up if its first slot in the interval was a gap. An interval without sound is left out, live too.

**Fixed.** Most lost sound is now [silence](../silence.md), which DASH lists. For other sound, `member_of` passes over gaps that end within the first half of the video segment, and a period begins there.
`Clips.OfUnderASecondLackOnlySoundThatWasLost` holds it.
