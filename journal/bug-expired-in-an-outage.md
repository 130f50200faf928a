# Sessions expired while the origins were down, and then worked again

**Found by:** a tester of the clients.

**How it showed.** With a lifetime of 20 s, and all origins down from 7 s to 38 s, a session got 403 at 28 s and 36 s, and 200 again from 41 s to 57 s.

**Cause.** An edge added the time since its newest entry to the stream clock, without limit. The origins' own stood still, so the edge's jumped back with the next entry.

**Fix.** The edge's clock stands still too, from 0.5 s after its last refresh. An edge cannot tell an outage from a cut of its own link, in which the session does end.
So until the next refresh it holds the requests of a session that may have ended, for cached segments as well.

**Not chosen.** A clock that never goes back on one edge would stay ahead by the whole outage, and refuse the new sessions of an edge that has restarted.

**Limits.** Origins that all restart go on from their last entry, which is up to 5 s old, so a session that ended in those seconds has them again.
The same goes for the time in which origins answer shields but cannot reach each other.

**Test.** `Expiring.TheClockStandsStillWhileTheOriginsAreOutOfReach`.

**Cost.** None.
