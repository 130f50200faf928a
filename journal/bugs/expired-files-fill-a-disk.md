# An origin that returns keeps its expired files for 70 s

**Found by:** the check of promise P9, on real processes. Release 5c03064 does the same. Fixed in 0.3.0.

**How it shows.** An origin that returns needs room for its old window and for all that it missed. With 1.1 to 1.5 times its usual use, and a retention of 60 s, it was repaired after 70 s and not 30: 3 of 3 runs.
With 2.3 times it took 1.8 s, and on an emptied folder 0.6 s. Nothing is lost, but new segments have two copies meanwhile.

The manual's 21 minutes of disk left only 45 s to spare. With that or less, `tidewave restart origin` filled all three disks, and uploads got 503 for 15 to 30 s: 2 of 2.

**Cause.** Each file that is found at the start counts as just written, and is deleted only after 60 s and two surveys.

**Why not sooner.** The same bytes may have been stored again just before the crash, for an entry that is yet to be committed. A file's date cannot tell, as wall clocks may be wrong. Deleting it could leave one copy of an acknowledged upload, which is worse than a slow repair.

**Fix.** The minute had to cover a fact that was submitted up to 30 s after its bytes were stored. [Storing again](../origin-overload.md) now sends only a checksum, so that time is 6 s and the grace 15 s.
A `static_assert` ties the grace to its parts. Fencing off the facts from before a restart would save about 5 s more, at the cost of a new exchange between origins, and was not built.

That passed the test at first, and failed it under the new ingest engine. There was a second cause: the scrub syncs each file that it finds after a start, which counted as a new upload. It no longer does.

**Test.** `Repaired.AnOriginThatReturnsFreesWhatExpiredMeanwhileInTime`, which allows 30 s.
