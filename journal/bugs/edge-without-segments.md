# An edge that could fetch no segment stayed ready

**Found by** an independent tester (a model), who began with public reports about other caches.

**How it showed.** One edge of three lost every packet over 1,400 bytes to and from other nodes. The timeline's small messages passed, so it listed segments that it could not get.
After 15 s the router still sent it 5 or 6 of 24 newcomers, `/readyz` was 200, and `status` found nothing wrong. The package's `tcp_mtu_probing` has since cured that one trigger, so these runs had it off.

**Cause.** Readiness, free places and closing the port asked only whether the timeline was fresh.

**Fix.** An edge's fills are *stuck* when a live segment has not come for 3 s, less than half of its size has come in all, and no parent has said that it lacks bytes too.
It is then not ready, reports no places, and closes its port if most of its neighbours are well. It goes on fetching that track, and is well again when a segment comes before the next is published.

The parents' word keeps a fleet ready when a segment or channel is missing everywhere: a shield that waits for the origins says so twice a second, and so does a relay that waits for a shield.
A stuck relay answers that it is cut off, so a fault above a whole site shows at each of its edges in turn.

| Tried, on real processes | Not ready, of 40 s under the fault |
|---|---|
| 0.4.0 | Never, and 5 of 24 newcomers got nothing |
| Stuck only while no link seems congested and nothing trickles in | 1 s |
| Only while less than a tenth of the segment has come | 1 s. The shields had shrunk their pieces to 1 KB, which passed |
| Only while less than half has come | 12 and 16 s, coming and going, as the trickle grew with the backlog |
| **From then until a segment comes in time** | From the fifth second on, in both runs. All 24 newcomers played, and it was ready 1 s after the repair |

**Wrong guess:** that such a fault is silence. The tests in virtual time passed with every row.

| Not built | Why |
|---|---|
| Asking a shield for one byte of the segment | With TLS a new connection cannot pass the fault either, and the fetches already bring the answer |
| Comparing with the neighbours' reports | An edge whose viewers watch only a broken channel would look worse than they do |

**Limits.** While a parent lacks any live segment that the edge wants, the fault goes unseen. A stuck edge with no healthy neighbour keeps its viewers: only steering and the client library take them to another site.
A shield with this fault is worked around, and [`status` names it](status-says-nothing-is-wrong.md).

**Tests.** `StuckFills`.

## A fault above a whole site

An independent tester (a model) ran five edges in two sites, with one channel of 6 Mbit/s in a single rendition and one of 6 kbit/s. Before the fix above, the edges admitted viewers of the small channel in each of these cases, and closed no port.

| Fault | Seen | Now |
|---|---|---|
| Both shields lose large packets, and then only the origins do | All edges refused every newcomer for the 30 s that the origins' fault lasted. They waited for a segment of the large channel, which the shields said they lacked | Fixed: a shield's word that it lacks a segment also ends the state |
| Both shields lose large packets, or each sends only 0.8 Mbit/s | After 4 s a site's first relay closes its port for 2 to 6 s. Its neighbours still look well, as it has been telling them that it lacks the segment | Open, as `stuck-relay-closes-first` |
| The same | Within 11 s all edges refuse every newcomer, also to the small channel, whose viewers play on | As designed: the state is the edge's, and not a channel's |
