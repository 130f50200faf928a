# Streaming the timeline

**The problem.** Every tier polled its parents each 50 ms. So an entry waited up to 150 ms on its way down, and a relay's word or an edge's alarm as long
on its way up. A refresh was up to 200 ms old at the last tier, which is why δ was 300 ms. Overlapping polls each asked for the whole backlog, and
[filled a narrow link](bugs/backlog-fills-a-narrow-link.md). Parents kept 1,024 entries, which is 3 s with 250 channels.

## The transport

| Option | Verdict |
|---|---|
| Long polls | Reasoned only. Each frame costs a request, and none can be sent for a round trip after the last |
| A chunked reply, with probes as calls of their own | Reasoned only. Two connections whose order is unknown, and a reply to each probe besides the frames |
| HTTP/2 | Reasoned only. There is no client for it here, and nothing needs multiplexing |
| **Upgrade, then messages with a length, both ways** | Chosen. About 200 lines in all |

The server hands each message to the handler as the opening request again, with a new body. That was meant to save an interface. It also settled revocation:
the caller's credentials are checked with each probe, and the tests that remove a node from a running cluster passed unchanged.

A call that offers no stream gets the first message as its reply. A search among 40 shields uses such calls. With streams it would have used up the
warm connection to each, and an outage of the origins would have become [a storm of handshakes](refresh.md#the-search-for-a-shield-nearly-sank-the-fleet) again.
A stream that is silent for 200 ms is also checked by such a call, and replaced if that is answered first. After a cut of 3.5 s, TCP itself would try again at 6.2 s.

The simulator's calls lose their packets independently, which would have flattered a stream. Its streams hold up all that follows a loss, resend when a later packet is
acknowledged, and otherwise back off.

## Marks

A frame echoes the newest probe, and says how long ago that arrived and how old the parent's mark is. The cache counts from when it sent the probe.

- **No rounds at the shield.** For each origin it keeps the newest word whose accepted position it has reached. The second newest of the three is the mark. With rounds, two
  origins had to answer the same poll, and that had undone the first fix of the backlog.
- **Origins have no timer.** The plan was a word every 25 ms from each. Three timers are out of step, so the mark would move three times in 25 ms, and be up to 25 ms old when passed on.
  The shield probes all three together every 25 ms instead, and the lower tiers pass each mark on as it arrives.
- **Edges probe every 50 ms, not 100.** A sixth of the time since the probe is lost to the margin for clocks, in each tier. At 100 ms the last tier's mark could be 71 ms old, and at 50 ms 45 (both calculated). A test holds it under 50.
- **The next mark carries the echo,** so a probe costs no frame of its own.

## The backlog

A parent sends new entries unasked, and a backlog only to the cache that asks it for one. At most 256 KiB are unacknowledged. The test is 3 MB behind a link of 0.5 MB/s, with 0.1 MB/s
of new entries, for which one copy takes 7.5 s.

| Step | Fresh after 11 s, with 2 shields; with 8 |
|---|---|
| Parents take turns, each twice as long as the last, so that a slow one cannot hold the cache up | No; no. Each change sent a window twice |
| Hang up on the parent whose turn has ended | Yes; no. A shield that sends a backlog looks slow, so the search left it, and never told it to stop |
| Probe that shield whatever the search says | Yes; yes |

In the first two rows the entries were a seventh larger. The known issue's own test went from up to 65 stale samples of 75 to none.

## A viewer who fails over

A request waits if the old version's last mark is too old for it, while the new version has not settled. That lasts a fifth of δ, which is 60 ms, plus the time from that mark to the
new version's arrival. These are the longest waits of a session that asks every millisecond, at six edges in turn, in virtual time.

| | Longest wait in each of 24 seeds |
|---|---|
| Streams, with a mark every 25 ms | 71 to 98 ms |
| And the last mark of each position: an origin notes when its accepted position rises, and each tier sends that mark ahead of the entry | 70 to 79 ms |

The first six seeds showed 84 against 79, and the last marks were taken out as not worth their lines. The next run had a 98. With polls, real edges had taken up to 200 ms, and 8 of 3,000 viewers
stalled as ten edges were paused in turn. One such rehearsal with streams, before the last marks, had no stall.

With origins 70 ms apart, the leader was paused 30 times, each 70 ms later in a segment's period. The slowest of 554 segments took 886 ms from publication to viewer, against 1.3 s before. That is the work of streams
and of the new releases together, and closes `far-origins-list-late`.

## Weakened rules

Ten of the model's twelve weakened rules are planted in the fault simulator. The other two need δ in the token, and parts. The simulated players had sent no `_HLS_msn`, and now send old ones.

| Planted | Seeds until it was caught |
|---|---|
| Plain requests skip the floor | 2 |
| A directive that is met skips it | 32 |
| Only a directive that had to wait skips it | 61 |
| No settling | Planted earlier |
| One origin's word suffices | 109 |
| Entries are pushed before a second origin has them | 7 |
| Marks are timed from receipt | 32 |
| Another probe than the echoed one counts. A stream cannot outlive its process, so this stands for an earlier process's probe | 2 |
| A cached clock | 2 |
| No margin for clocks | 7 |

## What went wrong

- **Frames from before a thaw were dropped,** as their probe's time is unknown. But the parent had counted their entries as sent, and the edge never got them. The fault simulator
  found it in 3 of 190 seeds. Now only the mark is distrusted. And a cache that sees any gap says so, whatever the cause, and the parent starts again from its position.
- **A path that became longer looked like a queue.** The poll that brought an entry used to measure the path just before the fetch began. Now every frame measures it.
- **Marks took a tenth of a narrow test link,** at 72 bytes each. The caught round took 5,020 ms, against 4,800 with polls. A frame that repeats the last position now leaves it out, and the round takes 4,660 ms.
  Real packets have headers, so on the wire an idle stream still costs more packets than the polls did: 60 a second for 40.
- **With fewer bytes on that link, a lone relay did not find it full,** in 3 of 16 seeds. Its window held the queue at 50 to 90 ms, and only over 100 ms counted as bytes coming slowly.
  The polls had been hiding that.

## Cost

An idle cluster of 60 edges and 4 shields on three cores of a very busy machine, in cores for each node, two alternated runs:

| | Polls | Streams |
|---|---|---|
| Edge | 0.024, 0.016 | 0.030, 0.018 |
| Shield | 0.024, 0.017 | 0.033, 0.021 |
| Origin | 0.028, 0.019 | 0.044, 0.027 |

The fault simulator takes 14% longer. A parent leaves 5 ms between pushes, or 25 µs for each stream if that is more, so it never sends over 40,000 pushed frames a second.

## Not built: δ in the token

The small kick-off takes 474 ms at p99 from publication to viewer, of which 360 are settling. With `delta` set to 75 ms, the failover test's longest wait was 29 to 37 ms, and 1.4% of requests waited, against 3.6% (six seeds).
The rest of this section is reasoned only.

- **Choosing δ.** Each loop notes the oldest mark of each of the last eight seconds, and takes the least of those, so that an outage does not count. δ is that, rounded up to 25 ms, between the channel's `delta`
  and 600 ms. `delta` then leaves the event's policy for the edge's settings, with a default of 75 ms. A master must pass the barrier, and the start gate, with the δ that its token gets.
- **Texts.** Sessions with different δ get different versions at one moment, so written playlists and blocked reloads are kept by playlist and δ. Otherwise two such sessions would have each version written again at every request.
  The archive's texts drop older versions at once, and need the same care.
- **The barrier** no longer knows the δ in use, so it keeps 720 ms of states, and searches them by bisection.
- **Waking** by key [has been built](low-latency.md#held-requests).
- **The margin is then most of a wait:** 15 ms of settling, and a sixth of each tier's time since its probe. An unslewed clock with a margin of 1% would end that, but the promises allow clocks that are 9% off.
