# One start-over through large pages killed an edge

**Found by:** an independent tester (a model) of the origins.

**How it showed.** With 3,840 date ranges of 4 KB in force, each page had 45 MB. One `?start=0` ended an edge that had 1 GiB.

**Cause.** A reading fetched and held all its pages, beyond the page cache's limit.

**Fix.** A reading [reserves each page](memory-charges.md) before it asks for any. If they do not fit, the playlist gets 503.

**Tests.** `PageReader.ReadingsShareRoom*`.

**Left.** Each page still repeats the ranges in force. So such a channel takes much of the origins' disks, and only a large edge can start it over. Refusing its uploads was weighed, and not built: ranges expire only as segments are added, so the channel would never resume.
