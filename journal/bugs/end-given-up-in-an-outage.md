# An end marker, or an init segment that is not MP4, was given up after 30 s of an outage

**Found by:** a tester of the packagers.

**How it showed.** Two origins were down for 40 s. An event whose end marker came meanwhile stayed live for a day. A run whose init segment was encrypted or WebVTT got 412
for good. The manual said that both were retried for ten minutes.

**Cause.** An origin retries an upload beyond 30 s only if a packager sends it just once. It knew those by their form: a master, 16 bytes, or `ftyp`.

**Fix.** Also a playlist with the end marker, and any file that a waiting playlist names as its init segment.

**Tests.** `GatewayTest.KeepsAnEndMarkerThroughALongOutage` and `.KeepsAnInitSegmentOfAnyFormatThroughALongOutage` failed without it.
`.AnEndMarkerThatWasKeptDoesNotEndTheNextRun` guards against the fix's own risk.

**Cost.** These stay in `max_buffered` for up to ten minutes.
