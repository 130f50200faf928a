# A shield's failed requests counted long after its fault

**Found by:** the last check of the promises, in recorder seed 901002.

**How it showed.** One shield lost the origins' large packets for 8 s. When another died 26 s later, up to 5 of the 64 segments of those 8 s took 4 to 11 s at a cold edge. Release 5c03064 took 0.3 s.

**Cause.** [The bound on origin fetches](origin-fetches-grow-with-sites.md) lets a shield ask twice in vain for an object. That count never lapsed, so the repaired shield had no origin in its route until an edge had failed everywhere and insisted.

**What failed.** Letting the count lapse after 10 s. A shield whose fault lasts then asks again and again, and `OriginBound.HoldsWhenOneShieldsPollsPassButNoSegmentReachesIt` failed.

**Fix.** It lapses once an origin has delivered anything to that shield, 10 s or more after the last such request. The tester's case then had 0 of 64 over 4 s, and the slowest took 5 ms, in one run.

**Test.** `OriginTally.HoldsAShieldToItsRequestsUntilItsFaultIsOver` failed without it.

**Cost.** A shield that gets small files and no large ones can ask twice more for a segment every 10 s, while it is asked for it.
