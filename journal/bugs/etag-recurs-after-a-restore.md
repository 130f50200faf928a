# An ETag came back after a restore

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a restore, a paid channel had the ETag that it had had while it was free. A `PUT` with that outdated `If-Match` got 200, and made it free again.

**Cause.** The ETag was the position of the entry, and a restore uses positions again.

**Fix.** It also has a checksum of the settings. A channel with none keeps `"0"`.

**Not chosen.** The history's name would change every ETag at each cold start.

**Test.** `ChannelApiTest.OtherSettingsAtTheSamePositionOfAnotherHistoryHaveAnotherETag`.

**Cost.** An ETag that was read from 0.3.0 gets 412, and must be read again.
