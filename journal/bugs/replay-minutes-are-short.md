# The session log left out what a replay's player buffered

**Found by** independent testers (models), on real processes.

**How it showed.** A clip of 60 s was logged with a `media_ms` of 24 s, or 14 s under hls.js. The bitrate in `status` was too high for the same reason.

**Cause.** The log used the flag by which overload control tells a player's progress. That is never set for a segment beyond the session's fair share, and a player that fills a long buffer takes many of those.

**Fix.** `FairShare` follows a session's progress apart from its share, and gives it as `Grant::played`. Overload control's own figures are unchanged.

**Test.** `Serving.ADownloadCountsEachSegmentsMediaOnce`.

**Cost.** 16 bytes for each session.
