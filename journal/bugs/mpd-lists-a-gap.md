# The MPD listed a gap

**Found by** an independent tester (a model) of the clients, on the real programs.

**How it showed.** After a short hole in the feed, an MPD could list an audio segment that got 404.

**Cause.** There were two. Ingest listed the sound from after a hole in front of gaps for it. And `IntervalReader::place` continued a representation after looking at only one of the slots between two intervals.

**Fix.** Such a hole is now [a discontinuity](../holes.md). A representation remembers its last segment, and goes on only if at most that one slot lies between.

**Test.** `Mpd.ListsNoShortGapOfTheSound` and `Holes.LeaveAnMpdThatGoesOnFromWhatItHad`.
