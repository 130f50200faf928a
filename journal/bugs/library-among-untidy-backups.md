# The client library trusted its backups, its page and its own memory too far

Found by: an independent tester (a model), before the library's first release, by reading it and then running each suspect in virtual time. Each row has a test in `player/test/untidy.test.mjs` that failed before its fix.

| How it showed | Cause | Fix |
|---|---|---|
| A DASH segment was shown with wrong bytes in its first half | A resumed download was checked against the second server's digest. If a proxy dropped that, or the page could not compute one, it passed as merely unverified | It keeps the first server's headers. Pieces that cannot be verified are fetched again whole |
| One lost connection became a 403 or 404, where a stock player would have asked again and played on | Any site's 4xx was taken to be true of all. A backup that lacks a country database, or stands behind a wrong proxy, refuses everyone | A backup's 4xx counts only if no other site does better, after one more try at the player's own |
| With a silent home, a revoked viewer's request ended after 120 s, in a timeout | The backups' 403 waited for the first attempt to end | It is passed on once home has been silent for 5 s |
| A `renew` that never ended held up every later request of the session, also cancelled ones | The page's code, and another request's renewal, were awaited with no timeout or signal | `renew` obeys both, and a waiting request its signal |
| `Authorization` went to backups and to a redirect's target | Headers were copied to every site, though a browser drops this one at a redirect | It goes only where the player sent it, and with a master |
| A session from HTTPS went to an `http:` backup | The scheme was not compared. A browser blocks that only in an HTTPS page | Such a backup is passed over |
| With 25 players on one `Client`, an older playlist was shown | Only 8 sessions were remembered, so each pushed out another | 100, which the manual states |
| After a wait for a place, a clip's viewer asked for the live stream | The manual's `renew` dropped the query | It sets only `entry`. The test runs the manual's text |
| A session that began with `Authorization` was replaced with that same token, however old | The master's headers were replayed | The refused request's is used |
| After a renewal, Content Steering kept the ended token, so nothing could steer the viewer | Its URL is left to the player's own loader | The adapters put the new token into it |
| hls.js loaded nothing if `xhrSetup` added a listener, or set a proxy's URL | It was shown an object with three members, and the core refuses foreign URLs | It is shown a real request, and a foreign URL goes to the stock loader |
| A 503 from one cluster held up a master at another for 60 s | Waits were kept by the channel's name alone | By site and channel |

**Why the property tests missed the first two.** Their segments all have a checksum in the name, and they ask of a 4xx only that nothing wrong is shown.

**Cost.** While home is down, a true 4xx spends up to a retry for each backup. If home fails twice running and every backup refuses, the player still gets the refusal: that cannot be told from a revocation.

**Still open.** [A congested home link](../client-library.md#what-went-wrong) now has a test. With every answer 3 s late for 30 s, the library spends 9 retries, and cannot then get past two dead sites. At 1.5 s it spends 4.
