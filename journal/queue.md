# A full house: reserves, tiers and the queue

**The problem.** A free channel took all 85 places of a fleet, and paying viewers got 503. Those who did ask again got in by luck, as `Retry-After` was random.

## Reserves

Each edge holds the share of its own places, so no node needs a fleet-wide count, and nothing is lost with a node. A channel's viewers use up its reserve first.
Edges report what they hold with their vacant places. Without that, routers would send a free channel's crowd to edges that must refuse it, each of which would then offer less to everybody (reasoned only).
The figure is absent without a reserve: an empty list cost two bytes an edge, and broke the bound on a table's size.

| `full-house --small`: 1,500 newcomers for 1,008 places, one run each | Paying viewers refused | All refused | Stalls |
|---|---|---|---|
| Without a reserve | 229 | 508 | 0 |
| With 70% | 0 | 624 | 0 |

The price is the reserved places that nobody came for. The rehearsal counts them as in use when it judges the first refusal.

## The queue

| Option | Outcome |
|---|---|
| One counter for the fleet, at the origins | Not built. It puts 325,000 requests a second, or their sums, on the top of the tree, and stops when that is cut off |
| A ticket with the time of arrival, and a "now serving" time that a feedback loop moves | Not built. It needs no list, but must guess how many tickets are still alive, and most holders never come back |
| A slate that stock players sit in | Not built. It costs bytes when there are none |
| **A signed ticket, and at each node a list of those who are about to come back** | Chosen |

A newcomer may go for a place when fewer are ahead of it than places are vacant. The list is soft state: the rank is in the ticket, so a router that restarts has it again after one round of retries.

- **Only those who say that they will come back are listed.** Otherwise places would stand empty for stock players, who never do. The library says so with its first request, `?queue=new`.
  Listing it only from its second would leave the first 2 to 60 s to chance. With no such player, admission is as it was, and takes no further lock.
- **A ticket's id is its session's.** No node can know what another has let in, without a round trip for each newcomer. But a second use then yields only the same session, whose URLs its holder could have shared anyway.
  The node that let it in also remembers it as spent.
- **An edge that refuses one whom a router sent** gives a later issue of the ticket, which the router has not seen spent. The last places are promised twice, and the loser would otherwise go to the back.
- **One account or address holds 256 places at most.** Otherwise a client that never plays could keep the list longer than the vacancies, and so shut stock players out of an empty fleet.
- **`Retry-After` grows with the rank,** to 30 s. A list of 210,000 makes under 7,500 requests a second.

**A bug that the test on real processes found.** Those ahead in a channel's own line were first set against its reserve, and nobody was then left to count as a rival. So the second in line took the reserve's last place.
The unit tests had all had rivals from another channel.

## Two routers

On real processes, 198 of the library's clients waited at two routers. About 20 places were added six times, and one router was killed and restarted on the way. One run each.

| Each router lets go | The most that anybody got in ahead of its turn |
|---|---|
| Twice its share of the vacant places, as it does with redirects | 17 places |
| **Its share** | 3 places |

## What a refusal costs

Processor time in a full router's handler, with 667 sites, for 200,000 requests from as many addresses. Three runs, with no sockets or TLS.

| The newcomer | µs |
|---|---|
| Does not queue. It gets a ticket all the same | 1.8 to 1.9 |
| Joins the list | 5.4 to 5.6 |
| Comes back with its ticket, into a list of 200,000 | 4.7 to 4.8 |

So 325,000 a second take under two cores over all routers. The list has one lock, so a single router could not take more than about 300,000 a second into it (calculated).

## A newcomer who asks an edge

An edge's URL is in every redirect, and whoever asked there passed the routers' lists, whatever their tier.

| Option | Outcome |
|---|---|
| Edges admit only those whom a router has sent | Not built. It would shut out audiences that come by a site's name, and make routers a single point of failure |
| The grant tells the edge of the queue | Not built. The first place that falls vacant would be unguarded, and in a full house each is the first |
| Routers tell how many wait | Not built. An edge knows only a sample of the fleet's vacant places to set that against |
| **Routers tell a cutoff: the first tier and time of arrival for which their queue leaves no place** | Chosen |

Each router finds it every 100 ms, by bisection with the test that it applies to its own newcomers. There is one for the shared sites, and one for each exclusive or confined site that has a line, each by reserve.
They travel with the free places, take no bytes while there are none, and lapse as those do. A shield believes none from an edge.

Two rules keep it from refusing anybody while there is room. The queue is set against the whole fleet's places, and not the router's share. And an edge whose own vacant places would hold that whole queue ignores it, as when it has just started.
The price is that a direct newcomer can pass while no one router's queue would fill the fleet, and that one whose turn has come can wait a second longer at an edge than at a router.

A queue that has only just begun is not yet known at the edges. On real processes a newcomer passed it in 7 of 120 trials, all within 215 ms of the first refusal. The test had assumed no delay, and now waits for the edge to hear. A test in virtual time holds that to the manual's half second.

**Wrong first design.** Each area's cutoff was searched with the shared places included. That visits every other area, so a thousand ISPs would have cost a router seconds in each tick (calculated).
An area's cutoff is now the later of the shared one and that of its own sites alone.

## Limits

- Between routers the order is rough.
- A redirect's grant can be shown again for 60 s, so one who has got through can let others in at that time, as it could by sharing its session's URL.
- Whoever is sent to an edge that has just died has spent its ticket, and goes to the back.
- An account whose tokens each have a new `sid` can use one ticket once at each node.

[An independent tester's finds](bugs/full-house.md) changed how areas and routers share the places.
