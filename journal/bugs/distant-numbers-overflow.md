# Numbers that were far apart overflowed a time

**Found by:** CI's sanitized build.

**How it showed.** Under UBSan, `RandomPackagers.NeverStopTheOrigins/extreme` multiplied 1.92 s by 2^52 in its second seed.

**Cause.** Two new rules for unnamed runs turned a distance between sequence numbers into a time. A packager's numbers may jump by up to 2^53.

**Fix.** Both count at most a day's segments. The other such products in ingest were read, and were left as they are.

**Test.** That one, in CI's sanitized build. **Cost.** None.
