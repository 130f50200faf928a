# A segment timeline had overlaps and gaps of 1 ms

**Found** by an independent tester (a model) of specifications and players. With B-frames timed in FLV's milliseconds, six of 12 segments did not begin where the last ended.

**Cause.** A start is the earliest presentation time, but a length is the sum of decode durations.

**Fix.** A segment within 5 ms of the last one's end begins there, and keeps its own end, so nothing drifts. Changing the earlier segment's length would have changed a listed entry.

**Test.** `Mpd.RoundedTimestampsLeaveNoOverlapAndNoGap`.
