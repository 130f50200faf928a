# A viewer whose edge went silent was held at the next edge

**Found by:** the review of release 5c03064.

**How it showed.** 3,000 viewers on ten edges that were paused in turn: 6, 9 and 0 stalled. A player that has waited 2 s for its silent edge can have
0.2 s left, and the neighbour then held its playlist for 0.2 to 0.3 s.

**Cause.** The [home-edge rule](../home-edge.md) moved the barrier's wait from the listing to the failover. A silent home cannot be asked for its
position, so those with the least margin paid the most.

**Fix.** Every session is back under the [symmetric rules](../stale-while-revalidate.md), and the home rule's code is gone.

Sessions that 5c03064 admitted still name a home, and during an upgrade that home may list a segment at once. So until `format` is 4, an upgraded edge gives
such a session a floor with no staleness, and the full settling. That is safe beside an old edge in either role: the floor holds all that anybody has
served, and the settling is at least as long as any old floor needs. At format 4 no old edge is left, and the mark in the token is ignored.

**Tests.** `Failover.*` in `src/edge/serve/failover_test.cc`. Before the fix the hold was up to 240 ms, and now it is under 120 ms at every phase. The barrier's
property test plays an old home beside new edges. They replace `Home.*`, whose subject is gone: its demands on promise 3 are all in the new tests, and
its demands on speed are the cost below. Six planted bugs went with the lines that they edited.

**Cost.** A segment is listed 0.36 s after it is published, not at once: publish to fetched was 143 ms at p99 with homes and 467 ms without
([measured earlier](../home-edge.md#measured)). Sessions from before an upgrade wait up to 0.46 s for a playlist until `format` is raised.

**Not done.** Giving a newcomer an older first playlist, for more margin. The floor forbids a version older than δ, so the gain is under 0.3 s.

**Measured beside 5c03064,** three alternated runs each, with all of this release's fixes. `make run`: publish to fetched 475 ms at p99 against 147, and start-up 147 ms against 12. Viewers per core are in
docs/performance.md. The one clear loss there, 27% for small segments over TLS, was not traced, and an earlier series had not shown it (53,078 and 55,354 against 47,052 to 57,342).
That series had 1,538 against 1,677 on the path. On loopback it had 2,721 against 2,691 (full size, TLS), 9,891 against 10,692 (plain), 41,082 against 56,225 (small, TLS) and 69,234 against 66,528 (plain).

A third series, on 77095b5, did not show the loss either: 57,995 against 54,387. It includes [the release of rounds](halved-links-stall.md), and had publish to fetched at 655 ms at the median and 803 at p99.
On the path the benchmark settled at 817 viewers and a core 53% busy, against 1,115 and 69%. It backs off after a refusal, which is the likely reason. One of 5c03064's rounds failed on a 503.
