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
An edge still accepts clients without a ticket as fast as they come, because only then can a viewer with one pass them. That was not run at three times.

**Tests.** `Newcomers.WithTicketsGoNewestFirstOnceTheOldestMayBeAboutToLeave`, and the three tests after it. All four failed before.

**Cost.** Under a lasting overload, those who were passed over wait until they give up, or for 10 s.
