# One pool of places: redirects and routers

## The problem

Until 919eca0 each edge decided alone. A full one answered the master playlist with 503 and `Retry-After`, and the
rehearsal's audience dutifully asked another edge. No stock player does: hls.js and Shaka Player try twice, the rest
once. So the audience hid the cost. With the busiest edge asked three times the mean, the first
refusal came at 34% of the configured places. With everybody at one edge of fourteen it came at 9%. An edge that lost half
its link lowered its whole site, however idle the others were.

## What players follow

Tried first, before any design, with a proxy that redirected between four loopback hosts: a 302 on the master, then after
10 s a 307 on the media playlists, and after 14 s more a second 307 behind the first. MPEG-TS and fMP4 with an audio group.

| Player | Next reload goes to | Segments go to | Longest freeze |
|---|---|---|---|
| hls.js | the first URL, each time | the new host, after one more at the old | 0.1 s |
| Shaka Player | the new URL | the new host | 0.1 s |
| Chromium, with or without `crossorigin` | the first URL | the new host | 0.1 s |
| ffmpeg, playbin3, playbin | the first URL | the new host | as without redirects; 0.5 s once for playbin |

We had expected Chromium to die, as it does on a redirected segment. Nobody needed leaving out by name. Three things followed:

- Most players keep asking the old edge, so it must give the same answer each time. A hash of the session would do that only while
  the weights stand still, and they never do. The edge keeps a table of the sessions that it has moved.
- Chains grow and could close into a circle, above all when a machine takes over the address of the edge that it sent a
  viewer to. So the URL lists the edges passed (`via`), and an edge that finds itself there serves.
- hls.js's one late segment would count the viewer again, and twice too many would be moved. A moved session is ignored for 4 s.

A viewer is left alone where following would fail: behind a proxy that hides the other ports, or if the scheme would change.
A browser sends `Origin: null` after a redirect between hosts, so a channel with `web_origins` allows that origin on a valid grant.

## How free places travel

| Option | Why not, or why |
|---|---|
| In the timeline | They change ten times a second and need no agreement. |
| Gossip within a site | Routers and other sites would need a second path. |
| **On the refreshes, as soft state** | No new connection, and one class serves origin, shield, relay, edge and router. |

Each edge has one record, and the youngest wins. An edge gets its own site in full, and sums and a sample of the rest: under 4 KB
for 600 edges in 20 sites. The period grows with the fleet, from 90 ms to 1 s at 20,000 edges; that size is reasoned, not run. A node judges who is
alive as of the last table that it heard, so a router that is cut off goes on with what it knew.

## Choosing from old figures

All but the last step were reasoned, and are held by unit tests.

| Step | What it prevents |
|---|---|
| Weights by free places | All going to the emptiest edge. |
| Steps of the golden ratio, not random draws | Reasoned: with 85 places an edge, independent draws leave a quarter of the edges full at 80% of capacity. |
| A budget for each site: its free places a second, shared among those who are redirecting | A crowd of thousands being sent after ten places. |
| An empty budget means a turn in a queue of up to 1 s, not a refusal | One connection that repeats the master would otherwise use up everybody's budget. Now it queues behind itself. |
| The budget grows eightfold while edges report that hardly anybody arrives | Clients that never follow, such as a load test, would hold the router to the fleet's free places. |
| After two misses, other sites come first | See below. |

The simulator (`simulate --pool`) found the last one. In 2 of 200 kick-offs a viewer was refused at 28% and 43% of capacity, at the
moment when its own site filled: each edge there still believed in the others' last place, and four hops were used up. With the rule, none of 1,000 failed.

"The edge has the last word" is no substitute for a budget: that word costs it a TLS handshake, the very thing that a router is there to keep away.

**An edge that lies about its room** can claim 100,000 places for itself and each neighbour. Nothing can count its refusals against it. It need not refuse at all,
but can hang or serve rubbish, and the viewer tells nobody. Where other edges do see a second redirect, a thief could forge the same evidence against an honest site.
So the bound cannot rest on feedback, and must come from `cluster.toml`.

| Cap on a site's weight | Why not, or why |
|---|---|
| 1,000 places an edge (built first) | No bound when the honest sites have little room: against 50 an edge, a tenth of the fleet draws 69% |
| A multiple of the other sites' mean | The liar's claim moves the others' caps. Beside one roomy site it can draw half |
| Its share of the listed edges, with what is left over dealt by listed edges | Chosen. A site with the share f of the edges that have room draws at most f(2 - f): 19% for a tenth |

Only sites that have a turn to give take part in the draw. Before, the next site in the list inherited the share of one that had none. The price is that a truly
emptier site fills more slowly, while the others still have room. The bound is for sites, as a relay speaks for its cell and a full edge prefers its own site.
It does not cover an `overflow` list, whose order is the operator's word.

The price turned out higher for an honest fleet with uneven sites. A site with its last few places is drawn by its edges, and those places are often gone.
With a router, four sites of two small edges and one edge with over 1,000 places free, 10 of 2,400 newcomers went from one small site to the next and were
refused at their fourth hop. Before the bound none was. So a newcomer who has been redirected twice already is dealt by free places alone, and the bound does not cover it.
Then none of 3,600 was refused, and about 1% took a second or third hop. A later run still refused 1 of 800, so two more things changed: such a newcomer waits
longer for its turn, and a site counts as one edge for each 30 free places at most, so that its share tapers off before it is full. Then 1 of 3,600 took a second hop, and none was refused.

An honest edge discounts its own room by the share of
recent arrivals that it turned away. At first it subtracted their number and clamped that to its room, which erased the discount whenever it was full.

**A router that is cut off** went on refusing for good if the fleet had been full, so it was made to suppose some room on every edge that it knew. It then sent
newcomers to a dead edge for as long as the cut lasted. Now, once its figures are a lifetime old, it asks the edges themselves twice a second, on their viewers' port, with
the signed question that a site's edges ask each other. It uses those that answer best: fresh, else merely alive. If none answers, it has learnt nothing about the edges, and keeps its old list.
Fetching the places from a cell's relays would be more exact, but needs the peer ports open between sites. With its shields, a router passed over a killed or stopped edge after
1.0 to 1.1 s in six trials, relays included. The 4 to 5 s that had been reported did not show; the lifetime is that long only at 20,000 edges.

**A sudden crowd** was refused while there was room, because `free` is a rate: what an edge would admit in the next second, which starts at 200 and is zero while it has a queue.
A router had no other figure, and took a turn more than 1 s away for a full fleet.

| Option | Why not, or why |
|---|---|
| A larger first offer | That was the overshoot that stalled playing viewers (below) |
| Longer turns | They would be reckoned at a rate that triples within a second |
| Hold everybody for some seconds | A full fleet would hold a whole crowd, only to refuse it |
| Edges also report `vacant` places, and that many may wait without a turn, for up to 6 s | Chosen |

Three edges and two routers on a busy machine, with scaled bytes and only quitters, all in one second:

| Crowd | Refused before | Refused now | Start-up now, p99 |
|---|---|---|---|
| 4,000 | 301 | 0 | 1.0 s |
| 9,000 | 5,821 and 4,723 | 937 and 0 | 3.5 and 2.7 s |

The 937 were not traced. Other work shared those cores, so the edges may have measured themselves as full.

**The other sites are most of an edge's table,** and it needs them only when its own site overflows. While no edge of a site is redirecting, its edges ask for
the others in one period of ten, and keep those figures meanwhile. At 600 edges in 20 sites that is 9.9 KB a second for each, where it was 36. Not asking at all would
refuse the first newcomers of an overflow, for the three periods that the question and its answer take.

## Measured

**A fixed fleet.** `bench/uneven-fleet.toml`: five edges with a core each, full size over TLS, 490 joins a second, the busiest edge asked
three times the mean. A quiet 32-core AMD EPYC, the two programs in turn.

| | 919eca0 | ae4abba |
|---|---|---|
| Viewers before the first refusal or stall | 337, 320, 312 | 11,506, 10,249, 11,445 |
| Playing after 35 s | 6,629, 6,886, 6,086 | 13,358, 12,148, 13,550 |
| Stalls once the fleet was full | none in 36 s | 218, 905, 60 in 70 s |

Do not read 35 times into the first row. The old edge refused because of the rate of joins, long before it was full, and a slower ramp would
favour it. The second row, about twice, counts old viewers who asked again after a refusal, as no player does. The stalls came after the first refusal, with every
core at 100%: admission overshoots there, which redirects cannot cure.

**A storm of moves.** On that machine `overload-processor-routers` had 16,000 to 23,000 stalls and 66,000 to 77,000 moves. Seven edges at their quota
each had too many viewers, each saw a little spare room at the others, and every move cost a connection. Now an edge that had too many in the last 10 s
offers no room, nobody is moved while half of a site offers none, and a budget lets a tenth of its size through at once, not all. On three edges that took
the moves from 4,568 to none and halved the stalls, but the machine was so busy that both runs were void.

**Admission overshot.** Traces of each tick on that machine showed four causes, of which the simulator had only the first.

| Seen | Change |
|---|---|
| Between the stops of a quota that cannot be read, the estimate swung from 6,000 places to 46,000 | For 20 s after the loop was busy it rises slowly |
| Edges with 3,800 viewers and room for a few hundred each offered routers some 5,000 joins a second | The offer is 200 a loop, plus twice the rate of admissions |
| At 100% of a core the estimate varied from 2,200 to 3,100, and admission ratcheted up to 85% of its peaks | On a saturated loop it rises ten times more slowly |
| Handshakes took a steady 10 to 13% of a saturated core, and viewers were moved into that time | Room for moves leaves it out, and is none for 3 s after a queue |

**Wrong guess:** that newcomers get only spare time. The server gives them a step of every round, however far behind it is.

| Stalls, and viewers at the peak | First change only | All four | All four, admitting to 76% |
|---|---|---|---|
| `uneven-fleet` | 8 of 11,519, with 1,013 moves | 0 of 11,515 and 0 of 11,757, with 60 and 202 moves | 0 of 10,313, with no move |
| Its segment wait at p99.9 | 377 ms | 217 and 229 ms | 125 ms |
| `overload-processor-routers` | 6 of 27,453 | 0 of 27,306, 30,245 and 29,560 | |

The last two columns ran both scenarios side by side. We kept 85%, as neither stalled and 80% of the capacity must play. The slack is thin, though: the busiest edge
stays at 100% with passing queues, and 76% is the next step if it stalls again. Taking the handshakes' time out of admission too left 77 to 87% playing in
the simulator's crowds, and was dropped for that. The stepped offer makes a sudden crowd wait at the routers.

On cf8d236, full size and side by side: `uneven-fleet` had no stall with 10,432 viewers, and `overload-processor-routers` none with 26,478. `pool-one-edge` and `pool-routers`
played 85% of the places before the first refusal, twice each, with at most 0.3% redirected twice. `halve-edge-processor` stalled and lowered nobody, but moved 1,442 times
for 2,000 viewers. `overload-processor`, with the crowd straight at the edges, had 203 stalls of 28,668.

**A router's core,** beside nginx with `return 302` (`bench/router.mjs` on 4e446c1, a quiet EPYC, three runs each). Over four fifths of the time is the kernel's.

| Redirects a second | nginx | Router |
|---|---|---|
| New connections, as joins are | 24,100 to 24,500 | 31,200 to 33,800 |
| New TLS connections | 342 to 358 | 310 to 360 |
| Kept connections | 74,800 to 79,100 | 60,500 to 69,300 |

On new connections the router had been a little behind, on a busy machine: the separate packet that ended each took 14% of its time. Now the reply carries the end.
On kept ones it is still 7 to 24% behind. Its profile there is flat, with 16% outside the kernel against nginx's 11%, for parsing, choosing and signing a grant.

## Surviving the edge

A site's name gives every player failover, but a redirect names one edge. Between machines the target is therefore a floating address.
keepalived alone leaves two holes, both reasoned from the players' known behaviour and closed by `prepare-floating-addresses`:

- Between a process's death and the takeover, the machine refuses connections, and one refusal ends ffmpeg and hls.js. A rule drops
  those resets, so the player's next SYN reaches the heir.
- A machine that gives an address back can no longer send from it, so a held request would hang. The addresses stay on its loopback.

In `failover.test.mjs` no picture stood for over 0.2 s through a kill, a return, a move and a silent machine (ffmpeg, which has no
buffer, shows 2 s throughout). A request under way is another matter. With the edge frozen for 2 s before its machine went silent, so that every player
had one: hls.js 3.4 s, Shaka Player 8.1 s, playbin3 9.2 s, playbin 10.9 s; Chromium gave up after 44 s, and ffmpeg never went on. Such a
client sends nothing, so the heir has nothing to reset. A reset needs the connection's ports and
sequence number. CTDB keeps a list of ports, and provokes the client into telling the number with an acknowledgement that is out of its window. Tried in network namespaces, that reset a waiting client at
once through a router, and never through Linux's NAT, which tracks windows. Nearly all viewers sit behind a NAT.
The number itself moves with every packet, so only a copy of all traffic at the heir would know it. We built neither.

**A dead edge can come back for a second.** Two seeded runs redirected viewers to an edge 4 to 5 s after it had died, each just after a cut between a shield and an origin had healed.
An age leaves out the time in transit. TCP delivers the query that was under way at the cut, and the origin takes its figures for new. Dropping an origin's packets for 4.7 s, and killing an edge 0.2 s into that,
showed it in 2 runs of 4: a router sent a third of its newcomers there for 0.9 s, from 6.6 s after the kill. Resetting connections on close did not help (3 of 12), since the pool keeps an abandoned call
for 15 s to save a handshake. Not fixed. Figures need a serial number from their edge, which every node remembers after the edge has dropped out.

One heir gets all of a dead edge's viewers, and moves the excess on by 307 at their next reload. Several addresses for each edge would
spread them at once, at several times the addresses and names.
