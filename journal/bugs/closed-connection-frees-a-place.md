# Players that reconnect doubled an edge's audience

**Found by** independent testers (models), on real processes.

**How it showed.** Players that took a new connection after every second segment put 186 and 199 viewers on an edge with `max_viewers = 100`.

**Cause.** A closed connection freed its session's place at once, until the next segment took one again. Newcomers got in between.

**Fix.** The place stays for a quarter more than a segment, and at least 2.5 s. A newcomer from the same address frees it at once, as that is likely the same player. One address can be a carrier or a proxy, so it may do that only once in that time.

| Option | Verdict |
|---|---|
| Always wait 2.5 s | A player that restarts at a full edge would be refused, and stock players do not ask again |
| Stop trusting a session once it has come back | A crowd that is admitted together also closes together for the first time, which doubles it all the same |

**Test.** `Admission.PlayersThatReconnectAfterEverySecondSegmentDoNotOverfillAnEdge`.

**Cost.** Routers hear of such a place about 2.5 s later. So in a full fleet, a stock player that changes channel through a router within that time is refused. Each address with such players can put one viewer too many on an edge.
