# A variant whose first playlist was held up left its ladder for good

**Found by:** a developer (a model), in sweeps of simulated broadcasts.

**How it showed.** 20 of 15,000 named rough broadcasts behind a proxy had variants out of step. One variant's first playlist had come 5 to 16 s late. Its old segment was listed as new, and it had no stand-ins
for the rest of the event, through restarts too.

**Cause.** With no dates, that playlist is the same as the first of a variant that begins late and counts from 0. It was taken for one at once.

**Fix.** A variant always begins in its ladder's family, and leaves only when more has shown that it began late: 2.5 s have passed, its segments come at their own pace, and the rest of its ladder is on time.
If its numbers catch up with theirs meanwhile, it was held up. Nothing stands in for it while it waits. In a run's first 15 s, it may also lag from a position that the others have lost.

After it, none of 15,000 fresh ones behind a proxy was out of step, and none of 15,000 in six other settings.

**What cannot be known.** One held-up playlist, followed by 2.5 s of nothing while the others are on time, is what a late variant with long segments sends. That one must be listed within 5 s.

**Tests.** `RareBroadcasts.AVariantThatIsFirstHeardSecondsLateIsNumberedLikeTheOthers`.

**Cost.** An undated variant that does begin late, with numbers of its own, is listed 2.5 s later. A held-up segment whose row is gone gets 409.
