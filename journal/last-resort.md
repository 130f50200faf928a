# Refusals while there is room

**The problem.** In the full count, 667 sites each named two others as their `overflow`. The first refusal came with under 1% of the fleet's places in use: the three sites of one slow machine were short of
processor time, and nothing sent their newcomers anywhere else. Routers also refused part of a sudden crowd that fitted.

## Beyond `overflow`

`overflow` was both an order of preference and a fence. Those who set it nearly always want the first.

| Option | Outcome |
|---|---|
| Leave it, and tell operators to list every site | A list is tried in order, so the first far site would get everybody |
| Offer the other sites in the same round as the listed ones | Not built. A crowd that need only wait 300 ms at home would be sent across the world |
| **A second round over all other sites, only when the newcomer cannot even wait for a listed one** | Chosen. `overflow_only` and `overflow = []` keep the fence |

Backups still keep to the list. A fleet with no room at all now refuses before any round, where it used to search its sites five times for each refusal.

The rehearsal's judge still excuses routers' refusals of a crowd while the fleet is full. The small form of `night-in-regions-short` has three sites, so its crowd overfills the whole fleet:
495 were refused, from 83% of `max_viewers` on, of the 85% that newcomers may have. No routing can admit those.

## A sudden crowd at a router

A router holds as many newcomers as the edges have vacant places, and refuses the rest at once. Two things made that number too small.

1. It took only its own share of them, a sixth with twelve routers, though a crowd can come to one router. It now holds up to the whole.
2. A quiet edge's places are [a guess](true-capacity.md), which on a busy machine is 160 for an edge that carries thousands. Such an edge now reports up to eight times its guess as worth waiting for, within its other limits. It admits nobody on that hope.

Either way a wrong hope only makes a refusal late. **Wrong guess:** my first rule dropped the hope once the guessed places were booked, which is just when it is needed. 948 of 3,000 got in, and now all do (`BusyMachines`).

## Refused by an edge, after a redirect

At full count, edges on slow machines refused a few newcomers while 17% of the places were in use. Those requests were not recorded, so the code was read for every way from a router's redirect to a 503.
Each was then tried with a real router and 72 real edges in virtual time (`src/router/with_edges_test.cc`).

**The limit of four redirects** fits the full count best. A router's, a neighbour's and two along `overflow` lists all fell on one machine's edges, within the time that their news took to travel.

| Refused, of 2,400 | Seven sites that overflow to each other stop together | Another fifth of the sites stops each second |
|---|---|---|
| As it was | 44 | 9 |
| Seven redirects | 5 | 0 |
| And from the third on no site twice, and from the fifth on beyond `overflow` | 0 | 0 |

With four redirects the new order gained nothing by itself: with five stopped sites it refused the same 32, and 10 in the second trial. Playing viewers keep the limit of four, as they repeat their chain at each reload.
Sending a newcomer back to its router was not built. The router's figures are no fresher, and each try would cost two redirects.

| The other ways | Now |
|---|---|
| A guest was sent to a site with `overflow = []`, which was full by then. That site's fence held it | The fence is that of the node which it first asked. The same fault had let 19 of 20 fenced newcomers out, by way of a listed site |
| An edge had a queue of its own, and refused a router's newcomer without looking elsewhere | It yields this edge's places only |
| An edge may hold its share of a site's vacant places. Among 200 edges that redirect, that was less than one newcomer | The share is rounded up |

**Wrong guesses.** I expected an edge that had stood still for seconds to have forgotten the other sites. None of 200 was refused, probably as a master waits for a refresh, which brings them.
And slower reports made the first trial easier, not harder: each edge held its newcomer for that refresh, and the news had travelled by then.

**What is left.** A newcomer is still refused if seven edges in a row have each stopped admitting since they last reported, or if no edge that has places admits it within 8 s.

## Still open: a quota that cannot be read

`crowd-refused-with-room` wants a crowd to fill 66% of such a quota, and it fills 53 to 69%. A trace of the model shows that this is mostly the reserve, and no error of measurement.
In that case requests and not bytes are what costs, so lowering cannot relieve the edge, and newcomers get only half of its processor. An edge that could read its quota would stop at 50%.
The estimate also falls to about 40% of the truth while the crowd is being refused, as a loop that was stopped lays all of its time to its viewers. It takes 25 s to recover. Neither was changed.
