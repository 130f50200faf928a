# Short pauses of several shields pass for full links

**Found by:** an independent tester (a model), who checked the origins' bound. **It is open.**

**How it shows.** Three of six shields are paused for 200 ms about once a second. About 1% of the segments then cost two origin fetches, though no shield is silent for the 300 ms that make it faulty. One paused shield does not cause it.

**Cause, by reading.** A transfer that is 100 ms late at each of two shields counts as congestion. If enough callers say so too, a second keeper asks an origin at once, to spare the first one's link.

**No fix was tried,** for lack of time. A pause delays a reply's first byte and not its body, which might tell it from a queue. But so does a queue that other caches' replies have made.

**Test.** `OriginBound.IsOneWhenShieldsPauseForLessThanMakesThemFaulty`, as a known issue.
