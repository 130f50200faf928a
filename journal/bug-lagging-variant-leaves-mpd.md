# A variant that lags stays out of the MPD

**Found** by reading, and shown by a unit test. It is open. DASH viewers play on with the other variants.

**Cause.** An interval waits for a variant only if that has reached the interval's start, so that a dead one is waited for once. After one missed deadline, a variant that stays two segments behind never has.

**Tried.** Waiting also for a variant that had come within two target durations since the last interval was decided. That took it in again. But the decision then depends on slots before the interval,
so the checkpoint must move on before those go. `Mpd.NeverChangesWhatItListedAndIsTheSameWithoutOldSlots` failed within 21 cases on each of eight seeds, with MPDs that differed or went back. It was withdrawn.
It would also take the variant's lag out of every viewer's buffer.

**Test.** `Mpd.AVariantThatComesBackTwoSegmentsBehindIsTakenIn`, which is expected to fail.
