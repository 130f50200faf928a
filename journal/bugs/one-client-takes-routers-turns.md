# One client made a router refuse newcomers while every edge was empty

**Found by:** the review of release 5c03064.

**How it showed.** A client kept masters waiting on 30 HTTP/2 connections, and showed one grant to an edge by HEAD 50 times a second.
Of 80 real newcomers, 11 and 18 got 503.

**Cause.** Every use of a valid grant counted as an arrival, which turned off the boost that a router uses when its redirects are not
followed. And one connection could hold a hundred turns.

**Fix.** A connection holds one turn at a time, unless it is a trusted proxy's. Its other requests wait behind that one, for 6 s at most.
An arrival counts when it asks for a place, so not by HEAD or for a channel that is off the air. The rate that an edge reports is
multiplied by the share of its last redirected newcomers who went on to take a segment.

Two other ways were dropped by reasoning. Counting an arrival at its first segment would come several round trips later than the 400 ms
that a router waits before it boosts, so a real crowd would be sent eight times too fast. Counting each grant once fails as grants of one
second are alike, and fresh ones are free.

**Tests.** `Turns.OneConnectionHoldsOneAtATime`, and `Arrivals.LeaveOut...` for HEAD, another channel and sessions that never play.

**Cost.** Behind a proxy that is not in `trusted_proxies` and shares one connection, a crowd gets its turns one after another. Just after such
an attack, a real crowd counts in full only once a few dozen of it have played.
