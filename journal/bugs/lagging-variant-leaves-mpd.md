# A variant that lags stays out of the MPD

**Found** by reading, and shown by a unit test. DASH viewers played on with the other variants.

**Cause.** An interval waits for a variant only if that has reached the interval's start, so that a dead one is waited for once. After one missed deadline, a variant that stays two segments behind never has.

**Tried.** Waiting also for a variant that had come within two target durations since the last interval was decided. That took it in again. But the decision then depends on slots before the interval,
so the checkpoint must move on before those go. `Mpd.NeverChangesWhatItListedAndIsTheSameWithoutOldSlots` failed within 21 cases on each of eight seeds, with MPDs that differed or went back. It was withdrawn.

**Fix.** The question is answered when a segment is added, and kept in its slot: which variants are behind, still coming, and due to arrive before the deadline? An interval waits for those of its lead. So it depends on no earlier slot.
A variant that has stopped, or is too far behind to make the deadline, is not waited for.

**Cost.** 8 bytes for each slot in memory. When a variant is taken in, the MPD pauses once for its lag, which comes out of viewers' buffers. A variant that fell behind gradually always cost that.

**Test.** `Mpd.AVariantThatComesBackTwoSegmentsBehindIsTakenIn`, `Mpd.AVariantThatIsTooFarBehindEverToBeTakenInHoldsNothingUp`, and the property above, now also with a variant that lags.
