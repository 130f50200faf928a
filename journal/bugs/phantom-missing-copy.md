# All three origins missed a copy that nobody needed

**Found by:** the review of release 5c03064.

**How it showed.** An unnamed packager used one name in 17 runs. `copies_missing` then stayed at 1 on every origin for minutes, and `restart` refused to go on.

**Cause.** A file counted as in use while no listing named it. A name kept 24 files but only 16 listings, so a deleted file came back into use.

**Fix.** A file is marked as released before its name is changed, and only a new upload brings its bytes back.

**Test.** `Keeping.AFileThatWasDeletedNeverComesBackIntoUse`.

**Cost.** None.
