# Restart cases that an earlier release got right had been deleted or bent

**Found by:** the review of release 5c03064.

**How it showed.** Ten deleted tests failed when put back. A window that was sent once more got a needless discontinuity, and a restart that reached two origins of three waited for the dead one.

**Cause.** Those two were faults. The other cases sent a dead process's requests as new ones, or restarted within a millisecond, which no packager does.

**Fix.** What seemed a restart rejoins the run on air when it has only sent that run's bytes and goes on from them. Most of a run's copies are enough to replace it.

**Test.** `Backlogs.*` has all ten, named and unnamed, with each late request's true age. Two expectations changed: a segment that no playlist of its own process listed is not published,
and a playlist that lists a segment which never came gets 202. `Copies.UploadsSentOnceMoreAreANoOp` is strict again, and `FactsThatComeAgainLaterAreANoOp` waits 10 s while the run goes on.
With a silent wait it has a twin, in a restart whose first two segments are lost.
