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

## For 0.6.0: fewer entries, and a loop that does not block

The aims were 256 full-size channels in five runs of five with the loop under 60%, 256 with low latency, and 512 tiny ones. **None of the three has been shown,** as no quiet machine was to be had.
All figures below are from a 32-core EPYC virtual machine with a load average of 100 to 170, mostly on five of its cores. A loop there also waited for a core 10 to 50% of the time, and one and the same load cost it 44% in one run and 57% in the next.
So shares of a profile count for more than shares of a core. Every channel has six renditions, and goes to all three near origins under mutual TLS.

| Load | Before: the leader's loop; p99 of a publish; entries a second | After |
|---|---|---|
| 256 tiny, a calmer minute | 62%; 26 ms; 454 | 46%; 47 ms; 67, after steps 1 to 8 |
| The same: a shield's loop; an idle edge's cores | 21%; 0.109 | 14%; 0.071 |
| 256 tiny with push's headers, two busy minutes | 47% and 47%; 1,485 and 1,786 ms; 42 and 45 | 47% and 52%; 203 and 240 ms; 44 and 39 |
| 512 tiny | 72%; 5.8 s, with no channel within 1 s | 77%; 2.1 s, with 399 within 1 s, after steps 1 to 8 |
| 128 tiny with low latency | 69%; 583 ms | 59%; 177 ms, likewise |
| 160 full size, on 24 busy cores | 31%; 4.8 s, and 3 campaigns | 40%; 673 ms, and none. A second run, under a tracer, took 4.6 s |
| 256 full size, on 24 cores, with a load average of 64. Each run had 4 s | 67%; 798 ms; 59 | 72, 71 and 76%; 90, 143 and 171 ms; 48, 46 and 47. The last was being profiled |
| 512 tiny, on five cores at that load | | 69%, and waiting for a core for 22%. 351 channels were within 1 s, and the rest were refused |

**The limit.** At 256 channels an origin answers 1,536 uploads a second, and the leader decides 4,608 facts. Each upload needs a receive and a send, about 15 µs here, and each file two hand-overs to the disk. That is 5% of a core.
With the estimate above of 10 µs a request and 5 µs a fact it comes to 9%. So the leader is still about five times its limit on this machine.

### Each step

Step 1 was timed by itself, with 7. The others are given by their share of the leader's profile before them, and after where that was looked up.

| Step | Gain |
|---|---|
| 1. A busy origin keeps its entries, and its messages of facts, apart by 40 ms times the square of its load, and 20 ms at most | Two pairs of runs: the leader from 58 and 57% to 44 and 47%, followers from 44 to 32%, shields from 18 to 13%, an idle edge from 0.097 to 0.063 cores. **It costs latency:** the median publish went from 8 to 20 and 26 ms. Below a load of a sixth there is no wait |
| 2. The third copy is offered four times, and then sent by one peer | An origin that is up to 600 ms late gets no bytes, where it got each segment twice more. One that push does not reach gets them once |
| 3. One disk thread is woken for a burst | Waking went from 6.5% to 5.2%. Little, as bursts are short |
| 4. The store's index is 256 hash tables | About 7% with low latency, and now 0.9%. The tree would have grown worse with the window |
| 5. A path is normalized only if it has `//` or `/.` | 1 to 2% |
| 6. A channel's notes are weighed once for an entry, and copies of listed parts skip the sequencer | Weighing went from 2.4% to about 1.8%. The second was not measured alone |
| 7. Torn segments are looked for only in channels that changed | 1%, and 2.3% with low latency |
| 8. Segments of 256 KiB or more are read on another thread | At full size, from 6.8% to 1.2% |
| 9. **Threads are woken by a semaphore** | See below |

**9. The loop was asleep.** At full size the origins collapsed with their loops at 30%, and waiting for a core for another 30%. A profile cannot show the rest. Samples of the kernel's stack found the loop in a futex for a third of the time.
`perf record -e cs --switch-events` named the caller: `pthread_cond_signal`, for 700 ms in 3 s. In glibc 2.36 it waits until the threads that it woke earlier have run, and on a busy machine they are queued behind everything else.
Handshake threads are even niced. `sem_post` never waits, and the same trace then showed none of it. With 160 full-size channels, 38 were within 2 s before and all 160 within 1 s after, in one pair of runs.
Shields use the same workers. This may be why four busy virtual cores carried only 51 channels. No test shows it, as it needs a thread that the kernel keeps waiting.

### What failed

- **Counting the interval as commit time.** The window then took its own delay for distance, never narrowed, and starved origins made 6 to 9 entries a second, with 11 to 13 campaigns. Now the interval only raises the window's ceiling.
- **A window of at least 192** in its place also changed how idle origins take a burst, which a test of priority showed.
- **Waiting between entries while uploads queue.** A window of 12 with 20 ms between entries passes 500 uploads a second. In virtual time the loops then stood half idle.
- **Leaving the third copy to one origin alone.** Under a false header that origin may have no upload, so only repair made the copy. One of 800 seeds with busy origins found that (`--sent-to-all`, 95000077).
  Now an origin that has had to send the bytes to one peer sends them to the other at once, and the second origin sends them too after a fifth offer. The simulator's origins are never busy, so those seeds ran with a patch that says they are.
- **That the heap's growth blocked the loop.** A top pad of 64 MiB changed nothing. It was the condition variable.
- **glibc's tunables.** Without fast bins, allocation went from 16% to 18% of the profile. A thread cache of 2,000 gave 12%, in a run that was overloaded, but only the environment can set it.

### What stands in the way

With 384 tiny channels the leader's profile is flat but for one thing: **deciding and decoding facts is 32%,** which is also how much more it does than a follower. Allocation is 17%, spread over everything, and the kernel 20%.
Deciding on another thread would need a ledger that does not change meanwhile, and its notes are mutable, with a cache that even reading fills. It was not built.
With low latency a follower alone is at 40% with 128 channels, as a segment is five files and fifteen facts. So 256 need parts that share a file, or a quicker core than these busy ones.
At full size the largest items are unmapping and trimming the bodies that shields have fetched, 12% of the loop, and waking workers, 8%. Letting go of a body on the worker that sent it is the next thing to try.
A follower also sends all its waiting facts in each message, which costs the leader 3% to decode and free.
