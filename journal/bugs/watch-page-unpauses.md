# The watch page played on after an outage, though it was paused

**Found by:** the review of release 5c03064.

**How it showed.** A paused page played at the live end once its edge was back.

**Cause.** Each new player attached to a `<video autoplay>`.

**Fix.** A fatal error turns `autoplay` off if the viewer had paused.

**Tests.** `edge-watch-outages.test.mjs`.

**Cost.** It stays paused, but at the live end, as the new session has no older buffer.
