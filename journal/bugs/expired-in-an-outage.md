# Sessions expired while the origins were down, and then worked again

**Found by:** a tester of the clients.

**How it showed.** With a lifetime of 20 s, and all origins down from 7 s to 38 s, a session got 403 at 28 s and 36 s, and 200 again from 41 s to 57 s.

**Cause.** An edge added the time since its newest entry to the stream clock, without limit. The origins' own stood still, so the edge's jumped back with the next entry.

**Fix.** The edge's clock stands still too, from 1 s after the origins were last known to be in reach. An edge cannot tell an outage from a cut of its own link, in which the session does end.
So until the next refresh it holds the requests of a session that may have ended, for cached segments as well.

**A tester of the fix broke it.** It went by when a refresh was received, and its test had killed the shield. But a shield without origins goes on answering, so the reported case stayed as it was. And a stale reply after a silence
gave an expired session segments until the next entry, which was new. It now goes by when the refresh began, which counts the shield's age.

**Not chosen.** A clock that never goes back on one edge would stay ahead by the whole outage, and refuse the new sessions of an edge that has restarted.

**Limits.** Origins that all restart go on from their last entry, which is up to 5 s old, so a session that ended in those seconds has them again.
The same goes for the time in which origins answer shields but cannot reach each other.

**Test.** `Expiring.TheClockStandsStillWhileTheOriginsAreOutOfReach` and `AStaleShieldNeitherEndsASessionNorGivesItMoreTime`.

**Cost.** While nothing is published, an edge that was cut off for a few seconds can end a session up to 5 s late.
