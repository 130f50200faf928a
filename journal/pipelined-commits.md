# Fewer crossings for a segment

## The problem

With regions 70 ms apart, a *crossing* takes 35 ms. A segment was acknowledged after 170 ms, and its playlist after 320. That was a copy and two commits in turn, and each commit first waited for the entry under way.
The playlist waited longest: it came just after the leader had proposed the next entry.

The limit, by count of crossings until the first origin has committed the segment:

| The encoder | Crossings | Why |
|---|---|---|
| Sends the playlist with the segment, to all origins | 2 | The leader learns of a second copy, and a follower gets the entry |
| Waits for the segment's reply, and sends to all | 4 | The same, then the leader learns of the commit, and a follower gets the playlist's entry |
| Waits, and sends only to the leader | 5 | The copy goes there and back |

A follower already knew an entry to be committed once it and the leader had synced it, so there was no third crossing to save.

## What each change gains

In virtual time, while other channels keep entries under way (`origin_test --gtest_filter='Crossings*'`). Crossings until an origin has published a waiting encoder's segment, as a mean of 20:

| | To the leader | To a follower | To all |
|---|---|---|---|
| Before | 8.93 | 9.83 | 7.62 |
| Only news of copies | 8.83 | 9.83 | 7.11 |
| Only pipelining | 5.66 | 6.66 | 5.35 |
| Both | 5.66 | 6.70 | 4.26 |

On real processes: three origins behind a delay of 70 ms, and 51 channels at 1/100 size that are sent to all three. All shared two cores of an overloaded machine. One run of 10 s each, until the playlist's first *reply*, which comes up to a crossing after the commit:

| | Median | p99 | Entries a second | The leader's loop | A follower's |
|---|---|---|---|---|---|
| Before | 329 ms | 366 ms | 13 | 14% | 10% |
| Five entries in a round trip | 209 ms | 242 ms | 69 | 21% | 14% |
| The same, for one channel under push (4 segments) | 137 ms | | | | |
| Fewer entries while the loop is short of time. It ran or waited for a core 38% of the time | 223; 221 ms | 271; 263 ms | 35 | 19% | 13% |
| The same, with at most 8 unpaced messages under way, as before | 234; 237 ms | 332; 297 ms | 33 | 19% | 13% |

Those rows had up to 16 messages under way, kept a few ms apart by a timer. On overloaded origins the timer cost the oldest events a segment (`KeepingUp`), so it went.
As kept, in alternation with the start, while the leader ran or waited for a core 42 to 45% of the time:

| | Median | p99 | One channel under push | Entries a second | The leader's loop |
|---|---|---|---|---|---|
| Before | 341; 357 ms | 423; 403 ms | 361 ms | 12 | 15% |
| After | 248; 261 ms | 296; 345 ms | 157 ms | 27 | 20% |

With 200 channels on those cores the origins counted as busy, and nothing changed: 548 ms and 9 entries a second before, 580 ms and 8 after.

Faults cost less too. In `OneFault` at 80 ms, a killed leader's worst segment fell from 878 to 691 ms. Only a slow, full or emptied disk got worse, from 445 to 487 ms before, to 516.

## Pipelining

| Option | Verdict |
|---|---|
| The leader sends entries ahead, but every origin still accepts only the next | Reasoned only. It needs no new stored field, but a commit then needs the other follower's vote. That is one entry for each crossing, and 2.5 crossings for each, against 2 today |
| The leader pauses for a few ms after a commit, so that the playlists catch the next entry | Reasoned only. It saves one wait of two, only for an encoder beside an origin, and costs everybody else |
| Every origin accepts a whole suffix, as in Raft | Reasoned only. A follower must take a new leader's suffix at once, which does not fit entries that travel apart from votes. Every rule for starting and setting aside would need a new proof |
| **Only the leader accepts ahead** | Chosen. A follower commits an entry as soon as it has synced it, so it can take the next after one sync. Agreement on each position stays as it was |

The three new rules are in `paxos.h`. Each has a planted bug, and a script that then fails.

1. **An entry is void after any other than the one on which it was decided.** It names that entry's chain. Otherwise a new leader would finish it, and no origin could apply it.
2. **A leader pipelines only beyond all that a quorum has accepted.** The old leader's second entry may be chosen, though the new one has yet to finish the first.
3. **An origin that joins takes over the newest pipeline.** With an empty disk it may have been the only one to know that all of it was chosen.

Three more things followed from those:

- A leader whose pipeline has become void must not propose for those positions in the same ballot, as a vote names an entry by ballot and position.
- Freshness marks, restores and the check against shields count every accepted entry. So a proof covers whatever a follower may have committed.
- Entries that change seats, settings, rules or the level are under way alone, and nothing is pipelined while an origin is set aside. So the proofs of those stay as they were.

**Deciding ahead.** A second ledger would double the leader's memory, and take a long pause to copy at each change of leader. But an entry's facts were already decided on an overlay of edits, so that overlay now begins with the edits of the entries under way.
One thing is not an edit: applying an entry forgets the names that are due. The overlay must forget them too, or it could revive a file that is being deleted.

**How many.** Every cache applies every entry, so there are at most five in a round trip, and at least two syncs apart. Near origins therefore do not pipeline. The distance grows with the square of the loop's load, and at 60% pipelining stops.

## News of copies

An encoder that sends to all origins has put the second copy in place at once, but each origin needed a round trip to learn that. Now an origin tells distant peers what it has synced, in its next message. A release that does not know the field skips it.

An origin deletes a file that nothing names 15 s after its put, so news must not be old. The message's echo bounds its age without trusting the peer's clock, and the 600 ms that it may have are part of that grace.

Having the leader check its own copy would also help an encoder that sends only to a follower. It was not built: an origin's facts are decided in order, so one large upload would hold up all behind it.
Nor is a segment answered before its name is committed. The reply would lose its refusals, and the name would die with its origin.

## The playlist beside its segment

Push has both at once. Simply sending both would let the small playlist overtake the segment, and a link that failed then would leave a segment listed without its file.
So the playlist names its segment in `Tidewave-After`, and the origin keeps it until that has come, or answers 425 after a second. It is then submitted just behind the segment, and shares its entry.
Push does so only while an origin asks for it and answers promptly, so a backlog goes in the order that it always did.

At first the playlist was released by a timer of no length. That ran after the segment's entry had been made, and the playlist waited 14 ms for the next.

## What stands in the way

- An encoder that waits needs four crossings, or 140 ms, as its first reply promises a commit. We measure 149 in virtual time.
- A busy loop gets none of this. An entry costs the origins about 1 ms each whatever it holds, and waiting for a core counts as load.
- While an origin is set aside, commits take as long as before.
- Followers are now ahead of the leader, and their messages repeat up to 16 KiB of entries that it already has. That was not measured by itself.

## Together with announcements

This change and [that one](announcements.md) were written apart and then merged, as 86b256ca. That build passed 20,000 fresh seeds of the fault simulator, from 91000000 on, in all six of its modes, and the planted bugs were caught.
An independent tester (a model) then lost none of 9,965 acknowledged segments through 101 faults of origins that were 70 ms apart, and found [one crash](bugs/announced-fetch-without-a-source.md).
[Their joint gain and cost](where-the-time-goes.md#on-one-quiet-machine) were measured on a quiet machine.
