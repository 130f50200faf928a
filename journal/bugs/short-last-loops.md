# With operator_ends, Chromium looped a short last segment

**Found by:** the review of release 5c03064.

**How it showed.** It played the last half second again at each reload, and once never ended.

**Cause.** Such a segment waits for the end marker, but not on channels that only an operator ends.

**Fix.** In format 4 it waits there too, until the end or the next run. Listing it as a whole second would also stop the loop, but is untrue.

**Tests.** `Entries.AShortLastSegmentWaitsAlsoForAnOperatorsEnd`.

**Cost.** Under a second of media is listed late, for as long as the operator takes. Its URL works at once.
