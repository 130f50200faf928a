# Cells: a site fetches a segment a few times

**The problem.** Every edge polled two shields 20 times a second, fetched every watched segment itself, and kept a connection to every
shield. So each shield's work grew with the edges, and 40 shields could not carry the 20,000 that the largest audiences need.

## What it bought

[The runs on real machines](#twenty-thousand) have the direct design beside them. In virtual time a site of 100 edges fetches
each segment three times where it fetched it 100 times. The price is one more hop of polling, about 25 ms on the median delay, and 0.7 Gbit/s at a relay.

With a relay stuttering, trickling, cut off from its cell, cut off from the shields and killed in turn (`faulty-relay`, 3,000 viewers on 30 edges, 2% of them
hoppers), the wait once reached 836 ms, and later 1.1 s. It was the hedge budget. While the first relay trickles, an edge that asked the second also hedges to the
first, in vain, and then cannot afford the hedge that it needs. Hedges between relays are now free. Through 22 s of trickling, the wait at p99.9 fell from 1.2 s to
385 to 475 ms, in three runs each. The whole scenario then held every guard in two runs.

## Choices

| Question | Options | Why |
|---|---|---|
| Who is in a cell | Dealt in turn; **consecutive in the list** | Dealt in turn, all of a site's relays would be its first few edges, likely on one rack. |
| How many | 32; **36** | A site of 100 then has three cells and not four. With four, polls alone fall only 12.5 times, and pieces take the rest of the margin. |
| Who is a relay | An election; **the first two that answer, in the order of their names' hashes** | Two edges stand in the same order whatever else is listed, so none follows one that follows it. Disagreement only costs a further relay. |
| Who fetches | The checksum picks a relay; **the first, and the second fills from it** | Two fetchers each saw half of a narrow link, took it for too narrow, and kept no common order ([full links](full-links.md#one-fetcher-and-no-waste)). The first way is in 45434a1. |
| Which port | The viewers'; `control_port`; **a `peer_port` of its own** | The first has no mutual TLS, and closes on a drain. The second would open the admin routes to a firewall's whole site. A file without the port keeps the direct design, which doubles as the way out for sites whose edges do not trust each other. |
| Freshness | A new rule; **the shield's reply, once more** | A relay gives the age of its newest refresh, and the asker widens it for the clocks and counts back from its own request. Ages only add up. The planted bug `relay_hides_its_age` sends 0 instead. |

An edge that has not got two useful neighbours ahead of it is a relay. My first sketch had it turn to the shields at once, which brings all 34
members whenever one relay dies. Now the next in order counts as useful for a trial of 400 ms, so only that one turns. Only the first eight
are ever asked, or a site that is cut off would connect every pair of its edges.

When the origins are down every edge is stale, and after 1.6 s all are relays. An edge whose neighbours still answer then asks only its
own two shields, and does not search: 20,000 searches would be 800,000 handshakes (reasoned only). The price is that an edge which alone in its
cell can reach the shields, but neither of its own two, is not served.

Members go to a shield for a fill only when both relays have failed, or have been slow for a second and do not report a full link.

## What failed

- **A deadlock, in 2 of 300 simulated matches.** Each relay's places for rewinds were all waiting on the other, whose queue held the very
  rewinds that they were waiting for. "Wait only on a higher score" rules out a loop for one object, but not across objects. An edge now asks
  only those ahead of it.
- **A full uplink dissolved the cell.** The relays' refreshes were over a second old, so every member took over, and there were 14 copies
  where one did not fit. A relay now says whether it hears a shield, and is kept for as long as it does ([full links](full-links.md)).
- **The first run of 20,000 cost the shields more than 2,000 had:** 0.114 cores each against 0.093, with 45% fewer requests. Each poll under
  TLS was two packets, and a shield copied the table of free places, 20,000 rows, for every site that asked.
  `status` also spent its 1.6 s on reading reports, and then called the origins down.

## What a review found

The tests of a faulty relay judged every edge but that one, and never two relays at once.

| Fault | Seen | Remedy |
|---|---|---|
| The second relay is cut off from the shields. It stays fresh through the first, so it keeps its viewers, but asked only shields for its half of the segments | In virtual time it never got them | It fills as a member does, and begins its open fills again. On real processes the slowest probe took 325 ms |
| A relay takes a member for the other relay, as after a flap or during a reload, and each waits for the other. On a full link neither hedges | In virtual time, with that state forced | Every request now goes to an edge ahead, so there is no cycle |
| Both relays' own links crawl. They still hear the shields, so their members kept them, as on a full uplink | 146 stalls among 120 viewers on six edges, at 8 kbit/s | A relay whose round would take over 16 s says so, and is passed over. Only the first two may, so a narrow uplink carries four relays at most. 7 stalls |

The 16 s is a guess, far enough from an overload that lowering can mend. An uplink cut to 8% stalled all 60 viewers with the rule and without it. The two
crawling relays still call their fills late, which lowers a small site: it got 47% of its bitrate.

## How caches work, in short

Shields poll all three origins every 50 ms, and an edge polls two shields or two relays as often, so one slow parent costs nothing. A cache that is far behind
takes a snapshot. A slow or failed fill also asks the other relay, and then the shields in rank. An edge that reaches none of its cell's first eight calls the shields.
The keepers fetch a segment when it is published, and one that returns empty fills from the other. A shield that joins or leaves moves only its own segments.

## The first runs on many machines

`bench/many-edges.toml` [on many machines](../docs/rehearsal.md#on-many-machines), one run each: 40 shields, sites of 100 edges, two viewers and a probe on each
edge, mutual TLS, 1% of the bytes. A shield and then a whole site are killed. The machines were 8-core AMD EPYC virtual machines with 400 edges each, so
a cell's own traffic stayed on one machine. Loads are those of one shield, before the faults.

| | 2,000 edges, no cells (919eca0) | 2,000 edges | 18,800 edges |
|---|---|---|---|
| Requests a second from edges | 2,050 | 121 | 1,130 |
| KB a second to edges | 853 | 352 | 988 |
| Connections from edges | 2,046 | 212 | 2,144 |
| Cores: mean, and most | 0.093, 0.115 | 0.041, 0.059 | 0.114, 0.164 |
| Publish to listed and fetched, p99 | 492 ms | 655 ms | 524 ms |
| Origin fetches for a segment | 1 | 1 | 1 |
| `status` | 0.6 s | 0.8 to 1.7 s | 2.1 to 3.0 s |

The largest run started 20,000 edges at once. 47 of its 50 machines were ready in 21 to 49 s, and the other three were dropped when the stream began, after 40 s.
Its delay counts from 20 s into the stream: before that, late starters made it 2.3 s. An edge of that fleet takes 0.35 processor seconds to start, two threads, and
10 MB of its own. A second run ran out of processor time on the edges' machines, and broke promises 4 and 5.

Neither run is a clean pass. Both used `bench/many-edges.toml`, and lost machines whose rehearsal gave up when their edges were not ready at the start.

| | First | Second, with the cheaper polls and the home edge |
|---|---|---|
| Edges started; on each machine; still there at the end, before the site was killed | 20,000; 400; 18,800 | 20,160; 420; 18,060 |
| Edges' machines, busy | About 75% | About 90% |
| Machines ready after | 21 to 49 s | 40 to 85 s |
| Publish to edge p99: first 20 s; then until the faults; with a shield and a site killed | 2.3 s; 534 ms; 507 ms | 6.3 s; 5.1 s; 819 ms |
| Origin fetches for a segment | 1 | 1 |
| A shield at 15 to 35 s: requests a second; cores (2,000 direct edges: 2,050; 0.093) | 1,130; 0.114 | 737; 0.146 |
| `status` | 2.1 to 3.0 s | 2.9 to 4.6 s |

In the second, edges were still starting while the shields were measured, so their handshakes are in that figure. With 2,000 edges the same build
also left its machines 90% busy, where the first had left them at 65%. I do not know whether that is the build or slower machines. While thousands of edges were
silent, `status` still ran out of time for the origins and called them down. The next try needs at most 250 edges a machine, and two minutes before the stream.

For 2,000 edges, requests at the shields fell 17 times, connections 9.7 times, and bytes only 2.4 times. Segments were at 1% of their size, and I take the rest to be
the table of free places, which a fleet of that size sends ten times a second. That was not measured apart.

## Twenty thousand

The bytes were the table of free places: each relay took it from two shields, ten times a second. Now only the first relay asks, one shield each time, and in a
large fleet only every 300 ms until an edge of its site is full or redirecting. Connections fell because only one relay fetches. `status` asks the origins and
shields before the edges.

The same scenario, one run each. The 1,500 edges ran one after the other on the same machines, 250 on each, with the shields on two. The 20,000 (bfef450) had 358 on each of 56
machines, which were 70% busy and at worst 89%, and the shields on four. Processors differ up to twofold between machines.

| One shield, from 16 to 36 s | 1,500 edges, 919eca0 | 1,500 edges | Falls by | 20,000 edges |
|---|---|---|---|---|
| Packets with data from edges, a second | 2,945 | 95 | 31 | 1,239 |
| KB a second to edges | 734 | 61 | 12 | 599 |
| Connections from edges | 1,752 | 121 | 14 | 2,202 |
| Cores: mean, and most | 0.086, 0.114 | 0.029, 0.041 | | 0.091, 0.118 |
| Publish to listed and fetched, p99, whole run | 803 ms | 233 ms | | 467 ms |
| Origin fetches for a segment, at most | 3 | 1 | | 1 |

The release sends two packets for a poll and had filled its shields' tunnels, so requests fell about 16 times and not 31. With 2,000 edges it had cost a shield
0.093 cores, at most 0.115, and 2,046 connections. So ten times the edges cost the same processor time, fewer bytes and requests, and 8% more connections. Those are
nearly twice the 1,200 relays. I think the rest are edges that turned to the shields while their relays were still starting, but did not show it.

All 20,000 started at once and were ready within 52 s. `status` took 1.7 s, and 1.5 s with a shield and a site dead, which it named exactly. The slowest of 679,000
probes took 1.8 s. The 216 viewers who stalled are about the 200 of the killed site, who have nowhere to go. While starting, 2,334 times an edge closed its port for being
staler than its neighbours.

## What cells did not make needless

A fleet of 20,000 has 600 cells, and one shield cannot send a 2 MB segment to them in time either. So the [spread](hot-segment.md) stays,
and counts cells. Warm connections stay for relays. The direct design is what an edge does as a cell of one, so it has no code of its own.
