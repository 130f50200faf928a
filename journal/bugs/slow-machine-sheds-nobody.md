# A slow machine shed no viewers

**Found by:** the fifth full count, in which one machine lost 58% of its time and stalled 10,194 viewers, and then an independent tester (a model).

**Mended where another site has room, and the edge has the time to send viewers there.** The rest is the README's `slow-machine-collapses`.

**How it showed.** Three edges used 0.6 of a shared core for 13,500 viewers of small segments, and a neighbour took two thirds of it. From 6 s on over 80% stalled. The edges moved nobody and logged nothing, beside three idle ones.

## Causes and fixes

| Cause | Fix |
|---|---|
| Viewers were moved only within their site | An edge that is too small for its viewers, and is 0.25 s behind, also moves them to sites that could be their backups |
| Moves stopped while half of a site had no spare place | They stop for only a second. By then an edge that shares the trouble has said so |
| Only a shortage that lowering could cure was noticed | Moves go by viewers and not by bytes, and are logged. The origins are still not asked to lower what that would not help |
| **A playlist went through the loop's queue twice,** before and after it waited for a refresh. So players timed out when the queue was 1 s long, and then could not get back in | An answer that comes after its connection's turn goes to the head of the queue |

**The pace** is what the other site can greet: a third of its `spare` in a second, shared among the senders of this site. [That figure](guests-wait-for-handshakes.md) falls as handshakes queue there.

## On real processes

One run each, on a shared machine, so the loads differ. Half of the moved players go on asking the old edge for each playlist.

| | Cores before the loss | Stalled |
|---|---|---|
| Before | 0.63 | 10,812 of 13,500 |
| Moves to other sites, at 1,250 a second | 0.65 | 4,466 of 13,381 |
| Also: playlists queue once, and guests do not make their host seem full. It moved up to 2,400 a second, and some waited 1.7 s there | 0.71 | 1,425 of 13,134 |
| **Also: the pace falls as handshakes queue** | 0.62 | 0 of 11,000 |
| The same, but one of the three had 6,150 viewers, and was left with 37% of the time that they needed | 0.67 | 4,716 of 13,500 |
| **Also: a queue that guests have made stops a host's offer for 0.25 s, and not 3** | 0.63, 0.65 and 0.67 | 0 of 10,500, 10,500 and 9,921 |
| The same with the tester's number of viewers | 0.70, 0.72 and 0.75 | 4 of 12,986, 1,485 of 13,026, and 92 of 12,138 |
| The same with all six edges in one site | 0.65 | 0 of 11,226 |

With no loss, nobody was moved. At full size, one of two sites with 400 viewers in all kept 35% of what it was sending. Before, 92 stalled and 78% of the bits came. Now none did, and 94% came.

**What stands in the way.** A player asks twice in 2 s, and leaves after 2 s of silence. So an edge that is left with under half of what its requests need has a queue that times players out, unless enough have gone within about 3 s. It can move a viewer only when it reads its playlist request, and each move costs the other site a handshake.

## In the model

The other site has one edge with twice the capacity, a fifth of which its own viewers use, and is 70 ms further away. No host stalled in any run. These are runs with a stall.

| Case | Without moves | Moves for a link too, whatever the path | **Only on paths up to 0.25 s** |
|---|---|---|---|
| A machine loses two thirds | 30 of 30 | 0 of 30 | 1 of 200 |
| A quota that cannot be read is halved | 200 of 200 | 0 of 30 | 0 of 200 |
| A link is halved, and nobody can be lowered | 30 of 30 | 0 of 30 | 0 of 200 |
| A link loses three quarters | 20 of 30 | 0 of 30 | 0 of 200 |
| Guests ask for 170% of a link | 9 of 30 | 1 of 30 | 6 of 200 |
| All paths grow 300 ms longer | 0 of 30 | **14 of 30** | 0 of 200 |
| Most grow 400 ms longer | 5 of 600 | 2 of 30 | 1 of 200 |

With a halved link, viewers got 84% of their bits and not 60%, as fewer were lowered for less long. Asking for proven congestion as well changed nothing, so it was left out.

**My wrong guesses.**

- That lag alone tells when to move. After moves had ended a ceiling, an edge stayed about 2% short, which shows no lag, and 2 of 200 runs stalled where none had without moves. A queue that has lasted 3 s now counts too.
- That a site with too little room can do no harm. With a fifth of this one's capacity, a third fewer viewers stall than without it, but a few wait 20 s. They seem to be those who timed out and came back to a starved edge, which has little time for handshakes. That was not traced.

## Choices

**Moves keep to `overflow`,** as backups do, though newcomers go beyond it as a last resort. So where a site's `overflow` names only sites on the same machine, as in the full count's layout, a slow machine still sheds nobody.
There it could gain little: playing viewers are not handed over, so the slow machine would go on playing them, through its tunnel.

The ceiling is asked for as before, whatever room other sites have. Waiting for moves would stake every viewer on them.

**Cost.** A moved viewer stays away for the rest of its session, and its host cannot lower it while its own site lives. The host can move it on.

**Tests.** `Shedding.*`, `Control.AnEdgeThatIsFullOfRequestsShedsViewersOnceItsQueueLasts` and the two after it, `Newcomers.AViewersLateAnswerDoesNotQueueAgain`, and the model's cases `far-*`.
