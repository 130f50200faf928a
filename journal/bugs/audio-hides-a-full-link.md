# With a separate audio track, an edge did not see that its link was full

**Found by:** the review of release 5c03064.

**How it showed.** A link for 150 viewers admitted 300, about 230 stalled, and nobody was lowered. In simulation, 29 of 40 seeds of `audio-ramp-link` stalled.

**Cause.** A session had one counter for all its tracks, and the first segment of each number cast its vote. hls.js usually asks for the audio first,
and so small a delivery is never late.

**Fix.** A track that the master lists as an alternative neither votes nor advances a session that also fetches a variant. A first version asked whether the track
is a variant instead. That misses packagers that list their audio as both, and left listeners, who fetch nothing else, with no vote at all.

**Test.** `fair_share_test.cc`, and the four `audio-` cases of `simulate_overload`.

**Cost.** None.
