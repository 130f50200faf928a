# After a retry, playlists heard that a listed segment was awaited

**Found by:** a tester of origins under faults.

**How it showed.** An origin was killed during an upload, and the packager retried at another. Its next playlists got `202 waiting for v0_4.ts`, though that segment had been acknowledged and listed.

**Cause.** The cut upload and its retry are the same bytes by two routes, which is how copies are known. A copy gets no 200 for bytes that only one other has brought, as they may differ from its own.
That reply shared its text with a segment that has not come.

**Fix.** `has_failed_over` in `reply.cc`. The doubt ends once the other route is silent, if the two have brought the same later segment, or this rendition has never come twice.
A reply that stays in doubt now says that the segment is published, but not shown to be this sender's.

**Test.** `RepliesAfterARetry.*`.

**What is left.** The playlist of the retried segment can still get that 202, and after a retry of a playlist alone so do those that list older segments. A copy that has lost its uploads sends the same.
