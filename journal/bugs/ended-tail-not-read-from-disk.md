# An ended event's last segments were never read from disk

**Found by:** an independent tester (a model) of the caches.

**How it showed.** An edge without its uplink gave 503 for the init segment and the last eight segments, which its disk had.

**Cause.** They count as live for ever, and only rewinds were read from disk.

**Fix.** Any object that the disk has is read from it. A live one waits for no place.

**Tests.** `FillerDiskTest.TheEndOfAnEndedEvent*`.

**Cost.** If the disk hangs, a live object that only it has comes 500 ms later. A peek still answers from memory alone, as it must answer at once.
