# One date range ID had two start dates

**Found by:** the review of release 5c03064.

**How it showed.** A packager numbered its breaks from 1 at each start. The joined playlist was invalid, and hls.js dropped the second break.

**Cause.** A range was known by its whole line. Nothing compared the attributes under one `ID`.

**Fix.** In format 4 ingest compares each tag with all that the event's tracks have of that `ID`. Another `START-DATE` makes it another range, `ID~2`,
and later tags go to the newest range that they fit. With the same start it is the same range, and an attribute keeps its first value. Renaming for
any difference would have doubled a break that main and backup both announce.

**Tests.** `Entries.AnIdThatARestartUsesAgainIsAnotherInEveryTrack` and `Entries.ARangeWithTheSameStart...`.

**Cost.** A break that main and backup date differently can be listed twice.
