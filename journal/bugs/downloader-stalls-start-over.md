# One downloader stalled start-over viewers and the watch page

**Found by:** an independent tester (a model) of the caches.

**How it showed.** Beside one session with 2,000 open requests, viewers who filled a buffer of 30 s waited 31 s for a segment, and the watch page's scripts took 32 s.

**Cause.** All that went beyond a share waited in one queue, in order of arrival.

**Fix.** That queue is fair between sessions, by bytes.

**Tests.** `Pacing.ASessionsExcess*`.

**Not chosen.** A deadline would release the downloader's requests too.
