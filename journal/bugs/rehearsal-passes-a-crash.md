# A rehearsal passed after a crash, and gave no verdict on a loss

**Found by:** the review of release 5c03064.

**How it showed.** By reading. A node that died unprompted was only a missed guard, so `make run` exited with 0. A segment that the last sweep could not fetch gave "no verdict" if the
audience had been late, though the sweep begins after the audience has gone.

**Cause.** `conclude` knew only the audience's wrong answers as facts that lateness cannot explain.

**Fix.** A crash, a failed command and a segment that the sweep missed all give exit 1, however late anybody was. In CI a scenario with no verdict must still have held every promise, and now
counts as skipped, where it passed. CI names its skips at the end.

**Tests.** `Judge.ACrashFailsTheRun*` and `Judge.ALateAudienceDoesNotHideASegmentThatTheSweepMissed`, which both failed before.

**Cost.** None.
