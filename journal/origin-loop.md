# Less work on an origin's loop

**The problem.** On real machines, 256 channels with 1,008 sites failed, though `bench-fleet` had passed that size. It sent one copy of each channel, with no distance and no TLS.
With `tidewave push`, the origins carried 64 full-size channels, and one thread in each was full.

**The result.** 96 full-size channels now work, and 384 tiny ones beside 1,000 sites just do. The goals were 256 and 512, so these steps alone miss both. [Socket threads](socket-threads.md) then brought 256 at full size. An origin with 510 full windows restarts in 1.6 s.

## The benchmark came first

`bench-fleet` now sends each channel to all three origins with push's headers. Relays put 70 ms between the origins, and nodes use mutual TLS. At the end it looks up every acknowledged segment in the timeline,
and compares every stored copy with the bytes that were sent. The relays lose nothing, and uploads are plain HTTP, so a real path is still harder.

All of this page's steps together, on 32 idle AMD EPYC cores, with data folders in memory and `--seconds 6`. Sockets and hashing were still on the loop. "Loop" is the busiest origin's.
Full-size loads have `--bytes 100 --distance 0`, and one site. Lists of three are alternating runs.

| Load | Before: loop | p99 of a publish | After: loop | p99 |
|---|---|---|---|---|
| 64 full size | 94, 95, 96% | 188, 204, 245 ms | **71, 70, 70%** | 43, 44, 45 ms |
| 96 full size | | | 82% | 53 ms |
| 128 full size | 93 to 97% | 8.7 to 10 s, and segments unpublished | 88 to 91%, after steps 1 to 3 only | 6 to 9 s, likewise |
| 256 tiny, 1,000 sites | 79, 74, 84% | 589, 606, 688 ms | **61, 72, 68%** | 491, 557, 557 ms |
| 384 tiny, 1,000 sites | 76 to 84% | 1.2 to 8.9 s, and over 5,000 failed uploads | 81% | 999 ms, and 162 failed uploads |
| 512 tiny, one site | | | 82% | 1,081 ms |
| 512 tiny, 1,000 sites | | | 77% | 8.1 s, and segments unpublished |
| 128 tiny with low latency, one site | | | 71% | 901 ms |
| 256, likewise | | | 68% | 5.8 s, and segments unpublished |

## Each step

These are single runs on four cores of a busy Xeon, where a loop also waited for a core for 15 to 45% of the time. They show shares of a core, and are rough.

| Step | Load | Before | After |
|---|---|---|---|
| 1. Offer copies by checksum (with step 2, which does little at this size) | 32 full size | Loop 46% | 31%, and no bytes between origins |
| 2. Decide each channel on its own state (with step 3) | 256 tiny, one site | `decide` 9.0% of a core | 7.8% |
| 3. Encode nested messages in place | 128 tiny, 1,000 sites | Loop 52% | 46% |
| 4. Shields pass on only new `Ready`, and the releaser ticks less | The same | Loop 46% | 32% |
| 5. The window narrows only while the loop is busy (with step 4, which does little with one site) | 416 tiny, one site | p99 10 s, 5,534 segments unpublished | p99 3.0 s, all published |
| 6. Pack old names, and compact sooner | 510 full windows | See below | |

**1. Offers.** Push says `Tidewave-Sent-To: all` unless it reaches only one origin. The origin then sends its peers the checksum. A peer answers once its own copy is synced, or asks for the bytes after 150 ms.
So the header only chooses how bytes travel, and a false one costs that wait and a round trip. A peer also takes the body of an upload that still waits for its turn, or a full queue would bring the bytes back just when they hurt.
`simulate --sent-to-all` plays the header under faults, and two of its three kinds of packager lie. Over 3,000 fresh seeds passed.

It is not cured in overload. At 128 channels the origins drifted apart by seconds, and sent each other 3.5 GB of a stream of about 4.8 GB. Sending the bytes to one peer only, and leaving the third copy to repair, is untried.

The offers moved commits by a fraction of a millisecond, and a test of parts then took 54 ms in place of under 50. That also happened on 4 of 24 seeds without them. An edge held a request for a segment that it had yet to hear of
until its proof came, though the entry had come long before. Now the entry wakes it.

**2. Deciding.** Each change copied the list of all channels. `State::only` and `State::with` avoid that, within the same draft, so the budget of work is untouched. We expected much more: the copies matter at 999 channels, and little at 256.

**4. Ready.** An origin drops a position beyond its own log, and a follower may know of a commit before the leader. So a shield repeats a position until every origin has reached it, and then only every 200 ms.
A shield with 50 sites or more no longer probes early for such news, which costs those sites up to 15 ms.

**5. The window.** Between distant origins a round is so long that a light load counted as much work. Now the loop must also be three quarters busy. Only idle time that the distance explains counts, so near origins behave as before.

**6. Old names.** Notes of file names were nine tenths of the ledger. The plan was to keep only a hash and a checksum of each. But restarts, replays and late copies read nearly every field, so that would have changed what ingest decides.
Instead, a name that has been at rest for 40 s is compressed into a block, whole. A lookup reads a block only if its hash is there, and an edit unpacks it. A test holds them against a plain map.
A channel whose playlists list all of its names keeps its blocks unpacked, and saves nothing.

| 918,000 tiny segments, one copy | Memory | Its peak | Journal | Ready after a restart | On an empty folder |
|---|---|---|---|---|---|
| Before, on eight idle cores, with live uploads | 1.0 GB | 4.2 GB | 504 MB | 7.3 s | 14 s |
| Packed, on four busy cores that the live uploads overloaded | 0.56 GB, between compactions | 2.2 GB | 342 MB | 5.1 s | 3.8 s |
| And compacted after growing by a third, with the uploads stopped | 0.54 GB | **1.7 GB** | 164 MB | **1.6 s** | 3.4 s |

The rows differ in their conditions, and a restart also depends on how long ago the journal was compacted. The goal for the peak was 1.5 GB. Compaction still holds the file, a decoded copy of it and a second ledger.

## The allocator lost

With jemalloc preloaded, the loop fell from 46% to 40% at 128 channels and 1,000 sites, and with mimalloc to 42%. But all roles are one program. With jemalloc's defaults three of the five tests of memory limits failed,
all at edges: one grew by 42 MB under a limit of 29, and two died under their cap. So it is not linked. Allocation is still about a sixth of the loop.

## The roofline

| | The hardware | Reached |
|---|---|---|
| Full size, on one core | SHA-256 at 1.2 GB/s and two copies at 8.5 GB/s allow about 390 channels | 96. From 64 to 96, each channel adds 0.4% of the loop, against 0.26% |
| Full size, on the disk | 590 channels | |
| Tiny, three copies | A channel brings the leader 6 requests and 18 facts a second. At an estimated 10 µs a request and 5 µs a fact, a core takes 6,000 | 512, with one site |

Near origins fill spare time with more entries: 380 a second at 64 channels. So their loop's share overstates the load.

**Where the time goes now.** With 320 tiny channels and one site the profile is flat: making entries 26% of the loop, system calls 20%, reading uploads 13%, and applying entries 5%. Each of the three copies is a fact of its own.
With 1,000 sites, shields' probes add about an eighth of a core, mostly for the table of places, which every shield gets from all three origins.
Far origins fail before the loop is full, and hold elections as they do. Deciding, the round trip and applying come in turn, so an entry takes 130 to 320 ms there. That is the next thing to change.

## Together with the socket threads

ab3b7081 and d2b2da5a in turn, three runs each of `bench-fleet --seconds 6`, on 32 idle cores with data folders on tmpfs. The figures are each run's p99 from upload to published, and its failed uploads.

| Load | ab3b7081 | d2b2da5a |
|---|---|---|
| 256 at full size, near | 10.0 s, 13,414; no result; 9.9 s, 13,308 | **4.6 s, 839;** 110 ms, 0; 59 ms, 0 |
| 384 tiny, far, 1,000 sites | 737 ms, 438; 6.0 s, 5,545; 3.7 s, 6,658 | 851 ms, 0; 983 ms, 0; 720 ms, 0 |
| 512, likewise | No result; 9.7 s, 13,218; 9.2 s, 15,053 | 8.7 s, 6,976; 7.2 s, 8,372; 4.1 s, 4,326 |

The first run of 256 channels failed with its loop 70% busy, and was not traced. At 512 the origins held elections in every run, with the loop at 75 to 80%.
