# One client that keeps starting again takes the places of many

**Found by:** the check of promise P33, on real processes. Release 5c03064 does the same. **Fixed.**

**How it shows.** A client asks for the master, a playlist and one segment, closes its connection, and begins again. At 40 turns a second, two edges of `max_viewers = 100` with 25 real viewers refused 8 of 24 polite newcomers.
With four such loops and no pause they refused 21. Without the segment they refused none.

**Cause.** A session is a viewer from its first segment, for 7 s. A closed connection frees its place only if the session had it for half a segment, since some players open one for each request.

| Option | Result |
|---|---|
| Count a session as a booking until its second segment | Not built. It changes admission in every crowd, where a mistake stalls viewers. This bug only refuses newcomers. |
| A fixed rate for each address | Not built. A rehearsal sends hundreds of honest joins a second from one address, and ten a second fill a small edge. No number fits both. |
| Limit a client once its sessions are seen to be abandoned | Not built. That shows after about 3 s, by when ten starts a second have taken 17 places. |
| **A client's new sessions get as many places as are vacant, divided by its share of all new sessions, plus one for each that has played on** | Chosen. The limit shrinks as the edge fills, so it needs no setting, and an honest crowd earns its own room. |

The client is the account where there is one. An edge's only client is not limited, or a proxy's first crowd would not get the last places.
So the first stranger who finds such an edge full is refused, and only then does the limit begin. A loop from k addresses gets k²/(k²+1) of the free places.

Three first versions were wrong. With one place for each that is vacant, a rehearsal's crowd from 16 addresses met its first refusal with 81.3% of the capacity in use, where 85% is offered and the guard is 80%.
With four for each that was 84.2%, but a loop then left too few on a small edge, and 4 of 30 were refused.
And a session counted only from the tick after its first segment, so a loop with no pause took every place within one tick. 29 of 30 were refused. It now counts from its admission.

As built, that rehearsal fills 85.0% and meets no limit. Against four real loops that tried 63,000 times in 24 s, an edge of 85 places admitted all 24 polite newcomers.

**Test.** `Clients.OneThatKeepsStartingAgainDoesNotShutOthersOut`: 23 of 30 polite newcomers were refused without the limit, and none with it.
`Clients.ACrowdBehindOneAddressGetsEveryPlace` has the other side.
