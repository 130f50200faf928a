# What a crowd still costs

**Found by:** the simulator's cases, and rehearsals at full size.

All three are open. Seeds are from 5000001. The attempts changed the controller, or the simulator's model of the server.

## A viewer who needs a new connection

This is `reconnecting-in-a-crowd`. It also fits the stalls of the full-size `overload-processor`, whose number was about that of the viewers who hop between edges.
[Earlier attempts](../crowd.md#more-crowd-than-there-is-time-to-refuse) were made on real processes.

| `reconnect-in-crowd`, 40 seeds | Viewers who stalled |
|---|---|
| As it is | 1,130, in every seed |
| A listen queue of 4,096 or 65,535 that is never shortened | 1,130 |
| Also accepting before any newcomer is answered | 1,130 |
| Half of the time for connections while viewers are behind, not a ninth | 1,129 |
| A listen queue that only viewers reach, and that goes first | None |

**On one port there is no fix.** A SYN does not say whether a session or a newcomer sent it, and a viewer who fails over has an address that the edge has never seen. So each is as likely to be taken as any other.
If they come faster than the spare time can take them and read their first bytes, the rest wait or are dropped, viewers among them. The last row is what routers give: newcomers go to another address.
A second port on every edge would do the same, but is a new setting, and was not built.

**`overload-processor` today.** Its full size is void on three cores. Two of its seven edges, with their share of the audience and the crowd, stalled nobody in 3 runs, and one edge in 1.
With a quota of 0.09 of a core and not 0.15, one run of two had 2,358 stalls, and a segment took 22 s to be fetchable. So it depends on the machine's speed, and is not fixed.

## Refusals with room

This is `crowd-refused-with-room`. In `sudden-crowd`, half of what an edge carries comes within a second.

| 60 seeds | Seeds with a refusal | Capacity in use, median |
|---|---|---|
| As it is: up to 700 newcomers wait for 1 s | 40 | 24% |
| They wait for 1.75 s | 40 | 34% |
| And up to 3,000 of them | 35 | 43% |

Neither was kept. Most runs still refuse, and a wait of 1.75 s leaves no time for a redirect before a player gives up at 2 s.
Routers once refused 937 of a crowd of 9,000, on shared cores. That was not played again.

## A site that is lowered

This is `crowd-lowers-a-site`. Newcomers may add the load of 60 viewers to what a link has carried, which is as much as a small link has left.

| 300 seeds | Small links lowered | Full sites with a stall | Cold crowds of which too few play |
|---|---|---|---|
| 60 | 50 | 11 | 2 |
| 20 | 1 | 22 | 6 |
| 10 | 0 | Not played | Not played |

It was not kept: it saves picture, but stalled twice as many full sites, and an empty edge would take 7 newcomers a second and not 20. For a crowd whose TLS handshakes fill a core, nothing was tried.
