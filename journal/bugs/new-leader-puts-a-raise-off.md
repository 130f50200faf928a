# Each new leader put the raise of a ceiling off

**Found by:** the review of release 5c03064.

**How it showed.** Under faults of origins a ceiling stayed for 58 s after its cause had gone.

**Cause.** Only the leader's governor looked at the ceilings in force, so a new leader began its 20 s anew.

**Fix.** Every origin counts the calm. It counts only while that origin hears the site's edges, so one that was cut off or paused does not take that for calm.
An age in the timeline would also have survived restarts, but needs a new format, and says nothing of strain since.

**Test.** `Governor.ChangesOfLeaderDoNotPutARaiseOff`, and the one after it.

**Cost.** An origin that has just started still waits its own 20 s.
