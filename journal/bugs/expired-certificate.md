# An expired HTTPS certificate replaced a good one

**Found by:** the review of release 5c03064.

**How it showed.** `check` and `reload` succeeded, and `status` saw nothing.

**Cause.** Nothing read its dates.

**Fix.** `check` fails, and `reload` and `restart` refuse a new certificate outside its dates. The one in use always passes, or it
would block a revocation. A start takes any, as clocks may be wrong. An expired one is critical, and a metric and an alert give
notice.

**Test.** `keys.test.mjs`: "an expired certificate".

**Cost.** None.
