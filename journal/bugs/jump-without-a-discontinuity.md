# A restart whose numbers jumped ahead got no discontinuity

**Found by:** a tester of the fixes to ingest.

**How it showed.** ffmpeg numbered by the clock and restarted under one named URL, with audio cut differently from the video. Both went on behind gaps, with another process's timestamps and no discontinuity.

**Cause.** The jump looks like lost segments, which become a discontinuity unless another rendition has media for that time. Audio took a live variant to be about to bring some, though the variant had skipped that time too.
It filled the time with gaps, and the video then followed it.

**Fix.** Audio does not count on the variants once each has a whole segment beyond the hole, and has listed nothing within it.

**Test.** `Families.ARestartWhoseNumbersJumpAhead*`, which failed without the fix.

**Cost.** An outage in which all renditions lose a whole window of playlists now becomes a discontinuity, as with equal cuts.

**Limit.** Audio waits 2.5 s at a hole. If the video's first segment comes later than that, by our reading the gaps are still listed with no discontinuity. A new number in the URL at each start avoids it.
