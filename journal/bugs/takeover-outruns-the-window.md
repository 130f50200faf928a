# A takeover after a long outage outruns the live window

**Found by** an independent tester (a model) of the fixes to ingest, on the real programs.

**How it shows.** Both sources' uplinks fail for 33 s, and the main's encoder hangs 3 s into that. The takeover lists 16 segments of 2 s at once, and the live window holds 15, so no live playlist shows the first.
In virtual time, outages of 30, 40 and 50 s hid 0, 4 and 9 segments. The event keeps them all.

**Cause,** from reading the code. The backup's backlog arrives while the main, which has just delivered its own, still counts as alive. All of it is ready when the main falls silent.

**What failed.** After a takeover, a track listed nothing that would push a segment out of the live window within 2 s of its listing. That passed the test, but a backlog of 3 minutes then took 9 s to list.
A restart waits only 5 s for the run before it. So a backup that restarted just after an outage of 5 minutes lost 92 segments for good, which is worse than the bug.

**Fix.** [A window keeps what came late](../dash-timelines.md#a-backlog-in-the-live-window) until players have reloaded.

**Test.** `SlowUplinks.ShowEachSegmentInALivePlaylistAfterALongOutage`.
