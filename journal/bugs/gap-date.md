# A gap after a discontinuity had the old run's date

**Found by:** the review of release 5c03064.

**How it showed.** A restarted encoder's first segment of sound was lost. Its gap was dated 4 s before the pictures, and Shaka Player played the sound
that much late.

**Cause.** A gap carried on its track's last date, also across a discontinuity.

**Fix.** In format 4 it takes the date at which another track begins after that discontinuity, or has none.

The property test then failed about once in 800 cases, for an older fault: expiry dropped a date range by the oldest slot's date, as if dates never
stepped back, and so changed a playlist's text within one version. It now goes by the earliest date that is left.

**Tests.** `GapAfterARestart.*`, and `DateRanges.ExpiryKeepsOneThatAppliesAgainWhereTheDatesStepBack`.

**Cost.** None.
