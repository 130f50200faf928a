# Shared caches could keep a paid channel's segments

**Found by:** a reading of the manual by a model.

**How it showed.** A paid segment came with `max-age=600, immutable`. A proxy could then serve its URL for ten minutes, after a revocation or in another network or country.

**Cause.** All viewers of a segment shared one head, and only keys were `private`.

**Fix.** A reply to a session of a restricted channel is made `private`. A CDN's pulls stay as they were.

**Test.** `PaidChannel.NoSharedCacheMayKeepItsSegments`.

**Cost.** Each such reply copies its head.
