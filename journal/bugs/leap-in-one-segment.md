# A leap in the timestamps was listed as one long segment

**Found by** an independent tester (a model) of the clients, on the real programs.

**How it shows.** Shaka Packager's feed leaps ahead by 60 s or 3,000 s, and it lists one video segment of that length. Shaka Player then freezes for over 30 s.
With 3,000 s, the video's rewind playlist drops all before the leap, and lasts 3,008 s beside the audio's 36 s.

**Cause.** The walker lists an entry with the length that its packager states. The audio skips that time, and beyond `kLongestFill` one gap stands for it all.

**Fix.** Push mends the sample, the entry gets its true length, and the step after it is a discontinuity. See [holes and leaps](../holes.md).

**Test.** `Splices.ALeapLeavesTheRenditionsEquallyLong`, `Holes.*`, `Mending.*` and `PushMends.*`.
