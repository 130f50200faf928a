# Pages that send credentials could not play from a CDN

**Found** by an independent tester (a model) of access control. Chromium blocked the segments.

**Cause.** Pulls always got `Access-Control-Allow-Origin: *`.

**Fix.** They follow `web_origins`, with `Vary: Origin`. A CDN keeps a copy of such a channel for each origin.

**Test.** `OtherCdn.APageThatSendsCredentialsMayReadAPull`.
