# An old upload put the end off, and an end cut a run off

**Found by:** the review of release 5c03064.

**How it showed.** TCP delivered a given-up upload after the end marker, and the end showed after 7.4 s. A diverged copy that was still finishing did the same. An end marker could also cut off an unnamed
run that waited behind a late one.

**Cause.** Any request after the marker counted as a restart. The wait for earlier runs was for named runs only.

**Fix.** A file or playlist from the middle of a known run does not count, nor one of a run that was alive beside the ended one. The wait is for all runs.

**Test.** `Unnamed.AnOldUploadDoesNotPutTheEndOff` and `RareBroadcasts.GetOnlyTrueReplies`. The rough oracle no longer excuses a late end.
