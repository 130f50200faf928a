# Under HS256, a new `entry_audience` ended no session

**Found by:** an independent tester (a model) of access control.

**How it showed.** The old token got 403, and its session 200.

**Cause.** Such sessions carried neither their token nor its audience.

**Fix.** They carry a checksum of the audience. Carrying the whole token would have lengthened every URL far more. Sessions begun by 0.3.0 have none, and play on.

**Test.** `PaidChannel.ANewAudienceEndsSessionsUnderASharedSecretToo`.

**Cost.** A 32-bit field in those sessions' URLs.
