# A takeover after an outage of all origins skips the backup's backlog

**Found by** an independent tester (a model) of the fixes to ingest.

**How it shows.** All origins stop for 20 s, and the main's encoder hangs 5 s into that. Both pushes deliver their spools, yet the stream goes from 16 s to 32 s.

**Cause.** The stream clock stands still in an outage, so all that was made in it counts as made at its end. None of the backup's backlog is then newer than the main's last segment.

**Fix.** Each entry also keeps when its sender had it, on the upload clock, which runs through an outage. `Moment::is_before` compares by that, both to choose a takeover's first segment and to drop a standby's old ones.
Push gives an age of at least 1 ms, as zero counts as none.

**What failed.** Beside a main that gives no ages, at first only a backlog was compared on the upload clock. The backup's first prompt segment then counted as old, and so did all before it.

**Test.** `SlowUplinks.LoseNothingAtATakeoverAfterAnOutageOfTheOrigins` and `SlowUplinks.LoseNothingAfterAnOutageOfTheOriginsIfTheMainGaveNoAges`. The real programs skipped eight segments before, and none now.

**Cost.** A stored field, `sender`, in `Pending` and `Mark`. A backup that gives no ages is still compared by arrivals.
