# The watch page kept its figures through an outage

**Found by:** the review of release 5c03064.

**How it showed.** With its edge dead it showed a buffer and a delay under a blank picture. A take-down read as a wrong name.

**Cause.** A fatal error stopped the meter, and left its last values.

**Fix.** The error clears them. A 404 after the page has played says that the channel has gone off the air.

**Tests.** `edge-watch-outages.test.mjs`.

**Cost.** None.
