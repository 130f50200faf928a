# An origin under a memory cap died where it should have refused

**Found by:** the review of release 5c03064.

**How it showed.** With 1 GiB, default settings and its peers down, it aborted after 700 MB of uploads.

**Cause.** `max_buffered` was 1 GiB whatever the cap.

**Fix.** Its default is at most a quarter of the cap. `check`, a start and a reload refuse more than half, as uploads that are still arriving may take another quarter.

**Test.** `origin-limits.test.mjs`: "an origin under a cap..." and "a `max_buffered` that cannot fit...".

**Cost.** Under 4 GiB an origin holds fewer uploads through an outage. A file that sets over half of the memory must be changed before the upgrade.
