# A takeover made two discontinuities

**Found by:** the review of release 5c03064.

**How it showed.** Both sources had video of 6 s and audio of 1 s. At the takeover 3 s of audio were lost, and equal moments had different discontinuity
numbers.

**Cause.** A standby kept two of each feed's own segments, so the audio for its first video segment was gone. That hole was taken for a loss, and began another
period.

**Fix.** All feeds of a standby reach back as far as its longest. A hole before a family's first segment in a period is filled, and never begins another.

**Test.** `Alignment.ATakeoverIsOneDiscontinuityHoweverShortTheAudio`. It failed without the fix.

**Cost.** A few more listed segments in the notes of a standby.
