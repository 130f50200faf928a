# A cache that needed a large snapshot never caught up

**Found by:** the review of release 5c03064.

**How it showed.** A restarted or long-paused shield or edge stayed unready for good, so a rolling restart would have stopped every channel. That took a
timeline over 256 MiB (683 channels, or 20 with a rewind window of six hours), or a snapshot that took longer than its parent keeps entries: with 60 channels
on 12 Mbit/s an edge took four snapshots in 70 s, and was never ready.

**Cause.** The call had the usual limit on a reply's size and a fixed 30 s. And nothing collected the entries that were committed meanwhile, which a parent
drops after 1,024 or 1 MiB.

**Fix.** `cache::CatchUp`. A download has no limit of size, and ends only after 30 s with no byte from any parent, or an hour. A reply that cannot reach back
says how old the parent's snapshot may be, and the cache polls on from there and keeps what comes. The snapshot is decoded off the loop, so the polls go on
then too. No third parent is asked while two are sending. An older parent ignores the two new fields, and behaves as before.

| Option | |
|---|---|
| Raise the limit to 2 GiB | Cures only the size, and only up to there |
| The parent keeps entries while it sends a snapshot | It cannot tell when the child has finished decoding |
| Ask for a snapshot no older than the first reply | Each child would cost the parent an encoding of its own |
| Ask only one parent while it moves | A trickling parent would hold the cache up, so two may race |

**Tests.** `CatchingUp.*` in `src/shield/catching_up_test.cc`. The first form of `ASnapshotMayTakeAsLongAsItMoves` failed before the fix for the wrong reason, an
invalid entry. The mended one fails with the 30 s put back.

**Cost.** Memory for the entries of one download. On a narrow link two downloads share it.

## What is left

This is `backlog-fills-a-narrow-link`, found by the last run of the old bugs' scripts. An edge restarted behind 16 Mbit/s, with a timeline of 20 MB and 160 KB of entries a second. Alone on three cores it caught up.
With twelve such runs at once, 7 were not ready after 40 s, with or without short snapshots. Those runs were not traced.

In virtual time a restarted edge on 8 Mbit/s that is 256 KB behind is fresh for only a quarter of the next 40 s, and takes three snapshots. On 12 and 16 Mbit/s it recovers. By reading, up to three polls are open at each of two parents,
and each asks for the whole backlog. Together they take longer than their 2 s, so all are given up, and the backlog grows.

Keeping one poll open, and giving it time for as long as it moves, [was tried and undone](backlog-fills-a-narrow-link.md). That also traced the real runs.
