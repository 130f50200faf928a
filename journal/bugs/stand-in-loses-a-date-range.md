# A variant that was stood in for lost an open date range early

Found by: a tester of packagers and players.

**How it showed.** A range that the packager kept listing stayed in the live variant, but left the dead one's playlist with its first segment.

**Cause.** A stand-in copied its source's markers. A renewal is noted in the track, and is no marker of the slot.

**Fix.** In format 4 the stand-in takes the renewals too (`add_renewals`).

**Test.** `StandIns.KeepADateRangeForAsLongAsTheirSourceRenewsIt`.

**Cost.** None.
