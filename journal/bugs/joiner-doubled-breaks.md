# A rendition that joined late damaged the others at every later ad

**Found by:** the review of release 5c03064.

**How it showed.** A language joined, 1.3 s ahead of the video. For two discontinuities sent, the video got four, and repeated a segment at each.

**Cause.** The joiner's arrival was taken for its media time, for good, and time alone put segments into periods.

**Fix.** Dates place a joiner. With or without them, each family enters the next period at its own next tag, and a guessed time is corrected there. See [lining
renditions up](../lining-up.md).

**Test.** `Alignment.AJoinerThatIsAheadOrBehindHarmsNobodyAtLaterAds`, and the settings `joiners` and `own_numbers` of `Named/Varied`. It failed without the
fix.

**Cost.** A rendition that is cut differently and lacks the packager's tag gets its discontinuity up to 2.5 s late, or 5 s if it was placed by arrival.
