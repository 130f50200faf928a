# A leap in the timestamps is listed as one long segment (open)

**Found by** an independent tester (a model) of the clients, on the real programs.

**How it shows.** Shaka Packager's feed leaps ahead by 60 s or 3,000 s, and it lists one video segment of that length. Shaka Player then freezes for over 30 s.
With 3,000 s, the video's rewind playlist drops all before the leap, and lasts 3,008 s beside the audio's 36 s.

**Cause.** The walker lists an entry with the length that its packager states. The audio skips that time, and beyond `kLongestFill` one gap stands for it all.

**Fix.** None was tried. The entry would need its true length and a discontinuity after it, in every rendition.

**Test.** `Splices.ALeapLeavesTheRenditionsEquallyLong`, as an expected failure. It shows the lengths, and not the freeze.
