# A second fault held a live segment up for seconds

**Found by:** the check from outside.

**How it showed.** In 3 of 87 real runs a viewer of a sound edge waited over 2 s for a listed segment. In two, one shield's fault directly followed another's. In the third (42090)
the edge had just lost all shields but one, and the segment came after 3.1 s, when the cut had healed.

**Causes**, traced in `FaultStorm`, which met each of these patterns. The real runs' logs are too sparse to say which was whose.

| Cause | Fix |
|---|---|
| A fetch knew only the shield that had answered polls *when it began*, and a route has six | It turns to the one that answers now, whatever its rank |
| A request that was sent during a cut waited for TCP's retries, 1.4 or 3 s later, while the other shield had gone | A silent shield is greeted. Once it answers anything sent 550 ms after the request, that is sent again |
| A shield that had refused was not asked again until all others had timed out | It is, after 550 ms |
| The hedge budget was spent on the first fault, and came back at one request in 5 s | Going on from sources that have all been silent for 600 ms is free for the live end |
| A member that lost its whole cell searched the shields at the slowest pace | It begins with the quick pass |
| A relay that had handed over waited for its helper as if the link were full | Only if the helper says so |

Nothing is sent again once its reply has begun, or while transfers queue. A second reader found that without this each new request lost its place on a narrow link, and a round took 10 s. Origins are never asked again, so their bound is untouched.

**Tests.** `LateFills.AFetchUnderWay*` (4.8 s before), `AMemberThatLosesItsCell*` (3.4 s), `AShieldThatIsBack*`, and `FaultStorm.*`.

| `FaultStorm`, seeds 10000 to 11999: from commit to a live edge | Before | After |
|---|---|---|
| Over 2.36 s, when a player gives up | 31 | 5 |
| Over 3 s | 16 | 1 |

Seed 40 took 4.1 s before.

**Left then.** The five took up to 3.2 s. Three were traced. In one an edge waited for a lossy relay that kept answering, and said that its links were congested. In one both the edge and the second keeper
waited for a lossy keeper that trickled. In one the edge could reach a single shield, and I did not find the cause.

**Cost.** Up to four greetings a second to a shield that a fetch finds silent, and now and then a piece twice.

## The other unanswered request (44109)

It was no admitted viewer's. A newcomer in a crowd asked a router for the master playlist, and was held for its turn, which the manual allows for 7 s. Others who came in the
same instant were answered after 0.9 to 1.8 s, while the clients themselves lagged by 0.3 s. This player gives up at 2 s. That is the likely cause, as routers log no turns. Nothing was changed.
