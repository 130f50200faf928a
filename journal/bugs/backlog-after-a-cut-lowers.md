# An edge that came back from a cut got its site lowered

**Found by:** the check from outside.

**How it showed.** The outside check saw a ceiling of 20 to 30 s with no full link, in 2 of 9 runs. Each time one edge had just got its links back. It logged "fills are late",
and a second edge of its cell repeated that within 135 ms, which made the governor's two witnesses.

**Cause.** A fill's age and rate counted the time in which the edge heard no shield at all. The first bytes after the cut then looked like a trickle.

**Fix.** A fill is judged only once the cache has been in contact for the usual 800 ms. A gap of 600 ms with no byte and no poll from any shield is a cut, since even a full link passes something.

I left the echo as it is. Members repeat their relay's verdict on purpose, because only the relay fetches, and a real full link has no other witness.

**Test.** `AnEdgeThatWasCutOff.DoesNotTakeItsBacklogForAFullLink`: 6 of 64 seeds before, none after.

**Cost.** A link that is full as a cut ends is reported up to 0.8 s later.
