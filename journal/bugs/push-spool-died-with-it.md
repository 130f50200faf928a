# What push held died with it

**Found by:** a review of what the manual admits.

**How it showed.** If push was killed during an outage, up to 5 minutes that it had confirmed to its encoder were gone.

**Cause.** The spool was in memory alone.

**Fix.** Each listed upload is written to a sealed file, which goes once an origin has accepted it. The next push delivers what is left, under the old run's number, before its own run.

The files are not synced: a kill loses nothing without that, and every segment would wait for the disk. A playlist that still waits for a file, or 0.5 s for a replay, is not kept yet.

**Test.** `Spooling.WhatPushHoldsOutlivesItsKillsWhateverTheClockSays`, `Spooling.WhatWasLeftLongAgoDoesNotGoOnAir`, and "what push has taken in an outage outlives its kill" in `push.test.mjs`.

**Cost.** A write and a SHA-256 for each upload, on push's loop. A disk that blocks delays delivery. The added delay has not been measured.
