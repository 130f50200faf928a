# The MPD lists a gap (open)

**Found by** an independent tester (a model) of the clients, on the real programs.

**How it shows.** After a short hole in the feed, an MPD can list an audio segment that gets 404.

**Likely cause.** `IntervalReader::place` continues a representation after looking at only one of the slots between two intervals.

**Fix.** None was tried.

**Test.** `Mpd.ListsNoShortGapOfTheSound`, as an expected failure. It shows the likely cause on a timeline, with no client.
