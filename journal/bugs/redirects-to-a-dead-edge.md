# Newcomers were sent to an edge that had died 6 s ago

**Found by:** the review of release 5c03064.

**How it showed.** A shield was paused, an edge died, and the shield woke. A router then sent newcomers to that edge for a second. A cut that heals did the same.

**Cause.** Figures carried an age, which each hop counted from when it read them. Time in sockets was left out.

**Fix.** Figures also carry their edge's uptime, and a number for its process. Each node remembers the last of them for every listed edge. New figures are no younger than
the last plus the uptime between them, allowing for slew. That bounds them on the way up and down, with no echo and no common clock. A table with no young figure is ignored.

Two guards keep a wrong clock from shutting a live edge out. Late figures that keep coming for two lifetimes are believed, as after a frozen clock. And figures from
over 5 minutes before the last begin anew, once the last have lapsed.

**Not chosen.** A serial number alone fails when the delayed figures are the newest. An echo of the receiver's clock needs a table in every reply, and most replies have none.

**Test.** `Tables.FiguresThatWereLongOnTheirWayUpDoNotBringADeadEdgeBack`, and the four after it.

**Cost.** Tables are about a quarter larger. Figures that pass a node of 5c03064 lose the new fields, and count as before.

**After a restart it came back,** as a tester of the core found. A relay's poll that a cut had held up carried figures of an edge's *earlier* process, which passed for a new one at the age that they claimed. So a sound router sent
newcomers to edges that had been dead for 5 s, in 3 of 6 rounds. Now a node also keeps the last figures of four earlier processes, for 5 minutes, and bounds each by its own. Dropping them outright was not safe:
processes have no order, so the one that lives can be taken for the earlier. A node that never heard a process still believes it for a second. The test is `Tables.NorDoThoseOfAnEarlierProcess`.

**It came back once more,** as a later check of the promises found. That limit had been 10 s, on the guess that no delay explains older figures. But TCP repeats a poll that a cut has held up after 13, 26 and 52 s, long after its caller gave up.
So after a shield's cut of 7 s, an edge that died got redirects again from 2.3 to 3.4 s after its death, in 8 of 8 rounds. The test is `Tables.NorDoThoseThatLaterOnesOvertookLongAgo`.
Cost: a false uptime, from a stolen node or one restart in two million, can keep an edge out of the table for 5 minutes and not 10 s.

**A router whose timeline was behind kept an old table,** as the outside check's seed 17 found. Its path dropped packets of over 1,200 bytes, and it sent 17 newcomers to an edge that had been dead for over a second, until the edge was back after 2.5 s.
A router used a new table only at a refresh, and a reply that is ahead of its timeline makes none. The table still counted as heard, so the router did not ask the edges either, and stayed ready. It now also takes the newest table at each tick.
Nine tries of that cut by hand did not show it, as eight cut the tables off too. The cause came from reading, and `CutOffRouter.LeavesOutAnEdgeThatDiesWhileOnlyItsTimelineIsBehind` failed before the fix.

## What is left

This is `dead-edge-counts-too-long`, found by a tester of the promises, who saw a redirect 1,025 ms after the death. Figures count for five periods of 90 ms and a slack of 600 ms, and a node looks at them only when a table comes.
Less slack was not tried. It is the time that a live edge's figures have for their way to the origins and back, so it would drop live edges that are far away or behind a slow link.

Between sites it is up to 2 s. A site that redirects nobody asks for the others' figures only every 0.9 s, and they do not age meanwhile, so its first newcomers went to an edge that had been dead for 1.4 s in 7 of 12 rounds.
Letting them age would drop the other sites between polls, and refuse those newcomers. Asking in every period is left to try, and would cost a calm edge over three times the bytes of tables.

After SIGTERM an edge closes its port at once, but goes on reporting free places while it finishes its replies. So a router sent newcomers there for 1.9 to 2.0 s, in 5 of 5 runs, as with 5c03064. The last check of the promises found it.
`stopping-edge.test.mjs` showed it in about half of its runs. Since the timeline is streamed and routers probe edges, four runs took 198 to 267 ms.
That still hung on a probe, and CI then saw 1,143 ms. Now a stopping edge reports no free places.
