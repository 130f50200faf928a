# An overloaded router stopped answering, and did not recover

**Found by:** an independent tester (a model).

**How it showed.** A router that could answer 900 TLS newcomers a second was offered 1.5 times as many. Its answers fell to under 64 a second, and stayed there when the arrivals fell to half of its capacity. An edge did the same for clients with a TLS ticket.

**Cause.** Handshakes were made first in, first out. Once the wait reached the clients' patience of 2 s, each handshake went to one that was about to leave, and the retries kept the queue that long.
[The cure for crowds](../crowd.md) had been given only to an edge's clients without a ticket.

**Fix.** On every port that makes its handshakes on the loop, the newest goes first while the oldest has waited for a second. A client that leaves the queue is closed at once, wherever it stands. A router's listen queue now shortens under overload, as an edge's does.

Two other rules were considered, and not built. Always taking the newest first would make the first viewers of a failed edge wait longest, in a burst that could have been served in time.
Closing those who have waited a second would fail a browser, which waits far longer, and would bring the others' retries sooner.

**That held only at 1.5 times.** At three times the capacity, each client's retries made accepting and closing cost more than all the time there was: a round accepted up to 128 connections, and made one step of one handshake.
So while handshakes are overdue, a round now accepts one. The kernel drops the excess once the listen queue has shortened.

| One run each, on a share of a core | Capacity | Offered | Answers a second |
|---|---|---|---|
| Router, newest first | 689 | 1,034 | 556 |
| Edge with tickets, newest first | 696 | 1,044 | 600 |
| Router, newest first | 436 | 1,308 | 60 |
| Router, also accepting slowly | 433 | 1,299 | 275 |

The last had recovered 5 s after the arrivals fell to half of its capacity. The aim was 80% of the capacity, and it kept 64%.

**One in a round was still two for each answer,** because a handshake takes two rounds. Counters showed that hardly any handshake was wasted: 4 of 61,000 timeouts came after the router had answered a hello.
But it accepted 2.1 connections for each answer, and the others were only closed again. So a port that puts nobody first now accepts one for each handshake that it begins, from when handshakes are overdue until its listen queue is empty.
The rule has to outlast the overdue handshakes. Otherwise they end as soon as nobody is passed over, and the router accepts the whole flood again (reasoned, and not run).

| At three times the capacity, in four alternated pairs | Before | After |
|---|---|---|
| Accepted for each answer | 2.1 | 1.0 |
| Answers in the last 8 s of 16, of its second best second without a flood | 86; 91; 77; 78% | 80; 90; 101; 92% |
| libcrypto's share of its time, flooded over calm, in three other pairs | 92; 92; 90% | 96; 96; 95% |

The router had a sixth of a core, on a machine whose speed varied by a quarter. "Before" also lacks [that release's cheaper handshakes](../tls-handshakes.md#a-second-pass).
**Wrong guess:** that runs which kept only 61 to 68% showed more waste. In most of them the profiler was running, and took the difference.

An edge still accepts clients without a ticket as fast as they come, because only then can a viewer with one pass them. That was not run at three times.

**Tests.** `Newcomers.WithTicketsGoNewestFirstOnceTheOldestMayBeAboutToLeave`, and the three tests after it. All four failed before. So did `AreAcceptedNoFasterThanGreetedUntilAFloodHasEnded`.

**Cost.** Under a lasting overload, those who were passed over wait until they give up, or for 10 s.
