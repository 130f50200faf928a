# Bug: nginx gave gzip to clients that had not asked for it

**Found by** an independent tester (a model) of the clients. Behind the manual's nginx, GStreamer could not start a channel with `web_origins`.

**Cause.** Such replies, and pulled masters that rewind, had several `Vary` lines. nginx 1.22 obeys only the last.

**Fix.** `with_one_vary` joins them.

**Test.** `OtherCdn.APageThatSendsCredentialsMayReadAPull` and `OtherCdn.APullOfATimeRangeListsOnlyThatRange`.
