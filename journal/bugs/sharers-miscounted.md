# `status` missed sharers on an overflow CDN, and listed honest viewers

**Found by:** an independent tester (a model) of access control.

**How it showed.** 20 addresses that reloaded one overflow session's playlist were not listed. A viewer with two addresses who changed edge was listed with four.

**Cause.** Only segments counted, and the edges' counts were added up.

**Fix.** Playlists whose segments are on a CDN count too, and take no place. An edge that has seen up to 8 addresses reports a 24-bit checksum of each, and `status` counts each once.
Above 8 an address may still count at two edges, but the session is then shared beyond doubt.

**Test.** `OtherCdn.ASharedSessionIsListedThoughItsSegmentsAreElsewhere`, and `AnAddressCountsOnceHoweverManyEdgesSeeIt` in `ops_test`.

**Cost.** Up to 80 more figures in an edge's report.
