# A rendition that lagged lost its first segments at each restart

**Found by** an independent tester (a model) of the clients.

**How it showed.** A variant that was always 3 s or more behind got stand-ins and 409 after a restart, though it may lag by 30 s. Audio that lagged by 15 s got gaps.

**Cause.** A lag was allowed only to a playlist that kept coming in the same run. In a new run it had sent nothing, and got the 2.5 s of a dead one.

**Fix.** Its first segment is awaited for as long as it lagged in the run before, and 2.5 s more. That is the median of its last segments, as an encoder that stops flushes the very last with no lag.
It does not apply if it had stopped before the others, or the new master drops it.

**Rejected.** Waiting 30 s for every rendition would stall the viewers of one that is dead. So a lag that is new at a restart gets stand-ins, as it would within a run.

**Test.** `LagAtARestart.*`.

**Cost.** If such a rendition does not return, its stand-ins come later by its lag. Its viewers were that far behind already.
