# Timestamps that went back at midnight got no discontinuity

**Found by** an independent tester (a model) of clients and connectors, with fMP4 that was stamped with the time of day.

**Cause.** Every step back of over 13 hours passed for the wrap of MPEG-TS's 33 bits.

**Fix.** fMP4 never wraps. In other containers a wrap must also land within 30 s of where the feed should be.

**Test.** `Outages.TimestampsThatGoBackAtMidnight*`.
