# One client's HEADs filled the uplink, and stalled start-over viewers

**Found by:** an independent tester (a model) of the caches.

**How it showed.** One session sent HEAD for old segments, 100 at a time, behind an uplink of 100 Mbit/s. Start-over viewers ran dry for up to 11 s, and new ones got 503.

**Cause.** Fills for requests beyond a share stood in one queue with the players'. Spare capacity knows only the link to the viewers.

**Fix.** A session has at most two such fills under way at an edge. The rest wait outside the queue, so they also no longer count as late rewinds.

**Tests.** `Downloads.*`.

**Not chosen.** Charging a HEAD the segment's bytes leaves GET, which did the same.

**Cost.** A download of what the edge lacks gets two segments for each fetch's time.
