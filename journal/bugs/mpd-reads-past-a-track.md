# A request for an MPD crashed edges

**Found** by an independent tester (a model) of the clients. No release had it. The video had a discontinuity within the last audio segment of an event. If that was the track's 32nd, each edge that was asked for the MPD died. Otherwise the MPD had a needless last period.

**Cause.** [An earlier fix](dash-long-audio-at-a-discontinuity.md) let an interval take a segment that the track's cursor had passed. `IntervalReader::place` still read the slot at the cursor, which then did not exist.

**Fix.** It reads no further than the interval's own last slot. The reader's other reads were checked, and each is bounded.

**Test.** `Mpd.EndsInOnePeriodIfTheLastAudioSegmentSpansTheVideosDiscontinuity`. The seeded tests missed it, as their timestamps begin again at each discontinuity.

**Cost.** None, as it reads one slot either way.
