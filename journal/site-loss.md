# A lost site's viewers go elsewhere

**Problem.** When a site died, all of its viewers stalled until it returned: 294 of 294 for the whole 18 s, in the rehearsal below. Routers answered their URLs with 404,
and went on sending newcomers there for 8.8 s with 30,000 edges listed.

## Results

`base/three-regions` with 5,000 viewers: 18 edges in six sites, regions 70 ms apart, 1% of the bytes, loopback. The busiest site or region is lost for 18 s during the jump.

| Lost | Its viewers | Of them stalled | 99% had a segment from elsewhere in | Others stalled |
|---|---|---|---|---|
| A site, killed | 370 | 0 | 2.3 s | 0 |
| A site, cut off | 374 | 0 | 2.2 s | 0 |
| A site, silent | 371 | 364 | 6.3 s | 0 |
| A region, killed | 745 | 0 | 2.4 s | 0 |
| A region, cut off | 735 | 0 | 2.2 s | 0 |
| A region, silent | 744 | 716 | 6.4 s | 0 |

One run each of `tests/long/site-loss.test.mjs`, on three cores of a busy machine. Every guard held, and no newcomer was turned away. Two such runs at once starved
those cores, and then up to 7% of newcomers were refused for lack of processor time.

**With full links the target's 60% of the bitrate is not yet met.** With each link capped at 1.25 times its use, and then a third of the fleet killed, nobody stalled in three runs.
In the last, the bitrate fell to 11% for 3 s, and settled at 57%, although the links could have carried about 80%. A ceiling is one rung for a whole site, which wastes some of that.

Up to 2 s of each time is the wait for the viewer's next request. A silent site costs two timeouts more, which is all that the reference player has buffered.
Before edges kept to their own region's shields, a region that was cut off stalled 41 viewers, on segments that waited for its shields.

Real players' longest freeze, in `tests/end_to_end/site-loss.test.mjs`, where 0.2 s is none:

| | Killed | Silent | Cut off | Then the busier backup is killed |
|---|---|---|---|---|
| hls.js | 0.2 s | 0.2 s | 0.2 s | 0.2 s |
| Shaka Player | 0.2 s | 7.3 and 9.3 s | 0.2 s | 0.2 s |
| Chromium, GStreamer | | | 0.2 s | |

## Choices

**Two backups in the master, and no pathway clones.** A clone can change only the host, not the port or path, and a player that knows only redundant variants would get
nothing from it. Three pathways make a master three times as long, once for each session. Drawing them takes 0.4 µs among 6 sites, 6 µs among 100 and 79 µs among 1,000,
which is a thousandth of a core at the target's 11 joins a second and edge.

**Steering starts at the session's own edge, and moves out by `RELOAD-URI`.** Shaka Player awaits the first answer before it plays, and after a failure asks again only in
300 s. A `SERVER-URI` in another region would add a handshake across the world to each start. Steering from inside the site would be silent exactly when it is needed.
The price is a second connection and a request every 5 s for each player that steers. The reference player does not ask, so no rehearsal includes that load.

**A site that is cut off redirects, and does not close its ports.** A refusal moves only the players that have backups, and kills the others. It would also be fatal
when the fault is the origins', which the site cannot see for itself. So it first asks other regions. They are drawn while the edge is fresh: a region that is cut off
goes on hearing its own shields, whose tables soon list no other region. For the same reason an edge stops reporting while it sends viewers away, and one that is not
fresh never steers by what it knows.

**Dead sites at any size.** The table of places travels more slowly as the fleet grows, so liveness now travels apart, as a list of the sites that have stopped calling.
A first design had origins send a timestamp for each dead site. One origin that had lost a region's shields could then have had that region dropped everywhere. Now a node
believes the list only while all its parents agree for 200 ms. With 30,000 edges listed and four running, a real router's last redirect to a frozen site came after 1.17, 1.18 and 1.24 s. With only those four listed it was 0.9 to 1.1 s.
Under 3,600 edges nothing is sent, as figures expire within 1.5 s anyway.

**Guests are lowered through their home's ceiling,** as [a ceiling of the host's would change their entries](bugs/guests-not-lowered.md). A host names up to four of its
guests' sites in each report, and an origin counts the report for those that it has not heard for a second. Naming all would be 333 names from each of 20,000 edges after a region's loss.
One strained host lowers all of that site's viewers, wherever they are.

**Backups that seem down.** At first only live sites were offered. In a run whose machine was starved, 2 of 288 viewers never left their dead site, most likely as their
edge had missed the other sites' figures when they joined. Sites that seem down now come last, and are no longer left out.

## Without a quorum

Every playlist used to hang, also those that could never change again. Serving them from an old timeline is safe for promise 3 only while nothing can expire from
them, since a cut-off edge would otherwise list a range from a lower number than the others. Windows of ended events never lose an entry. A range is served while its first
page or segment is younger than the retention, by a clock that is taken to have run on.

The lease begins to be used only after 2.5 s. Sooner, a site that is merely cut off would give newcomers last night's event while another site had today's.
Segments used to be served for ever by a stale edge. They now end with the lease too, or the time that `take-down` prints would be untrue.
