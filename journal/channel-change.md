# A mass change of channel

**The design below was built (262a82e, 92b2afc) and taken out again.** The check from outside saw edges hold newcomers for over 2 s, which players take for a dead edge. A floor on the departures was the first answer.
With it, one run of the check still had 17 such requests of 3,774, on busy cores. Those were not traced to the hold one by one, but it can cause them by design: it keeps a newcomer waiting whenever many viewers have left, for any reason.
The next design should free the place sooner, or tell who is changing channel, and not wait for it.

**The problem.** Four edges with `max_viewers = 1000` admit 3,400 viewers. When 3,200 changed channel within 2 s through a router, and kept their connections, 2,928 got 503.
Their old sessions count for 7 s after their last request, so the fleet looked full. Stock players do not retry a 503.

## Options

| Option | Outcome |
|---|---|
| The router remembers a player's connection or address | Not built. A real player's connection to the router closed long ago, and an address can be a whole carrier. Either would pass on loopback and fix nothing |
| Free a place once its viewer has missed two requests, after 4.5 s | Tried. After an outage of 4 s, which every buffer covers, edges that admit 850 and carry 1,000 had 1,182 to 1,188 viewers |
| Lend silent viewers' places out of the failover reserve | Not built. It covers only 600 of the 3,000, and if the viewers return the reserve is gone for good |
| Keep the 7 s, and let newcomers wait for places that seem about to lapse | Chosen. A wrong guess only makes a refusal late |

A player with three segments of 2 s can be silent for 6 s and play on. No edge can tell that from one that has left, so the wait cannot be much shorter and be safe.

## The design

1. An edge adds the viewers that seem to have left to its `vacant` places. Those are the ones that have been silent for 2.25 s, and of the rest the same share as has just missed a request. Fewer than 20 count as none.
2. That evidence comes after the newcomers do. So a router holds whoever finds no room for 1.5 s in any case, up to 20,000 for each loop, and then for up to 7 s as far as places are vacant.
3. A router serves those who wait in the order of their arrival.
4. A full edge holds a redirected newcomer on the same terms, if it can send it nowhere.

Refusals of 3,200 in virtual time (`src/router/channel_change_test.cc`), by the time within which all change channel:

| | 2 s | 5 s | 15 s |
|---|---|---|---|
| Before | 3,000 | 3,000 | 1,230 |
| 1, 2, and those who wait are sorted | 79 | 93 | 525 |
| New arrivals also queue behind them | 79 | 93 | 42 |
| And 4 | 0 | 0 | 0 |
| Longest wait now | 7.2 s | 7.0 s | 6.5 s |

**Wrong guesses.** I took the quickest change for the hardest. In a slow one, new arrivals took each place as it lapsed, and those who waited ran out of time. I also thought that the router alone needed the change.
But it sends a few more than fit before it hears that the edges are full, and the edges refused those.

The first estimate had no floor. Where viewers ask in step, one that left made all 100 count as gone, and the check from outside saw a newcomer held for over 2 s at a full edge. The floor of 20 changed none of the waits above.

**Real processes,** one run each, side by side on three cores of a machine whose cores were all busy:

| | Refused | Stalled | Wait for a master: median, longest |
|---|---|---|---|
| Before, with players that obey `Retry-After` | 2,928 | 0 | 10.0 s, 20.0 s |
| Now | 0 | 0 | 6.4 s, 7.0 s |

## Costs and limits

- A full fleet's router refuses after 1.5 to 1.75 s, and not at once. An edge sweeps its sessions twice as often.
- A viewer who changes channel alone, just after a request, is not missed within the 1.5 s. If the fleet has no other place vacant, it is refused like any newcomer. My first edge test expected otherwise.
  Covering it would make every refusal take over 2 s.
- The margin is thin. A second run also refused none, but one that shared its three cores with three other clusters refused 590, which was not traced. A wait of 13 s in place of 7 refused 1,346 in one such run, so it was not kept.
- While 20 or more of an edge's viewers are missing, a newcomer can be held for over 2 s and still be refused.
- With longer segments a place lingers for three of them, which is longer than players wait for a master.
- Without routers nothing has changed: an edge hands a place over on the player's own connection, once. It cannot afford to hold a crowd.

## Telling the edge

The cause is that an edge cannot tell a viewer who has left from one who is silent, so no rule at the servers can be both quick and safe. The player knows.
With `?leaves=` it names its old session to the edge that served it, which frees that place and admits it at once, ahead of the queue. The library does so after `leave()`, and only once it has been refused, so that routers still choose the site while there is room.

On real processes, all ten viewers of a fleet with ten places changed channel at once through a router, and none had to wait.
A session can give its place up once in three minutes. Otherwise one that played on could start any number of others past the queue.

The library does not guess that a viewer has left: a page with two players would then take two places for one. Stock players whose pages do nothing are refused as before, so `channel-change-refused` stays open for them.
