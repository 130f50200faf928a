# A segment that only waited for its turn was refused as too late

Found by: a tester of ingest, on real processes. The simulated broadcasts then showed three more kinds.

**How it showed.** An undated variant lagged 9 s from the start of its run. Its first three playlists were each held for 3.5 s, and got "409 came too late: viewers have gone on without it". All three segments were listed afterwards.
It was also listed a discontinuity late, which gave the healthy renditions one too many and held their end up for 12 s. Release 5c03064 did neither.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A first playlist with old numbers was held until a second showed its pace. This packager waits for each reply, so the second came only once the first had been refused, and then seemed to keep no pace. No simulated packager of these tests waited for replies. | Beside a ladder that has had no trouble, a single playlist is held for 2.5 s. No hold lasts over 10 s by the clock. |
| A rendition could not lag from before the newest discontinuity, so it was placed by its arrival. | It may, if it counts from the run's first number and its discontinuity number is that of the row. |
| After 3.5 s the reply called every unpublished segment too late, also one that was whole and in line: behind gaps, behind the run before, or behind a source that had given way and lagged. | The reply waits up to 10 s more. If that is not enough, it says that the segment waits for its turn. |

The last kind was in 40 of 9,500 varied broadcasts with all features, and 3 of 300 named ones on bad links. Neither oracle had looked for it: the rough one judged a refusal only by what was published when it was sent.

**What failed.** Waiting for as long as a rendition may lag. A packager that sends one request at a time then cannot send what the segment waits for, and `Bounds.APackagerThatRenamesItsPlaylistsAtEachRestartStaysOnAir` went off the air for good.
So the reply waits on only while the run goes on uploading. A 202 in place of the 409 was not tried, as it says that what has come is published.

**Tests.** `Joiners.AnUndatedVariantThatAwaitsItsRepliesIsNotRefused`, `Joiners.UndatedRenditionsMayLagOverADiscontinuityFromTheirStart` and `RareVariedBroadcasts.GetNoRefusalOfASegmentThatAwaitsItsTurn`.
Both oracles now count "too late" as wrong if the segment is ever published. The tester's case is listed as 5c03064 listed it, with no refusal, in 3 of 3 real runs.

**Cost.** An undated rendition that did begin late, in a run's first 15 s and after a discontinuity that it does not count, [sends the same](../lining-up.md#what-cannot-be-known) as the one that lags. It now gets that discontinuity some segments in, where it was listed rightly before.
The others are not harmed, which they were by the opposite guess. A segment that waits longer than the reply can still gets a 409, with true words.
