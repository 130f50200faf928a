# A file that could not be deleted was forgotten

**Found by:** an independent tester (a model) of the core.

**How it showed.** After a deletion had failed, the file stayed, uncounted, until a restart.

**Cause.** Caches and origins dropped a file from their index before they deleted it. A cache also never came back to a folder whose listing had failed.

**Fix.** An origin puts the file back in its index, as a bad copy. A cache lists such folders again after 30 s, which takes no memory for each file.

**Tests.** `FillerDiskTest.ADeletionThatFails*`, `Store.AFileThatCannotBeDeleted*`.

**Cost.** None on a sound disk.
