# One channel must not delay another

The goal: a channel publishes a segment and its playlist within 200 ms, beside channels with 24-hour playlists, and
beside 500 channels while a shield restarts. The first holds. The second holds for channels that are spread over the segment's 2 s, and in a
burst at one instant only for a channel with `priority`. The last section has the current figures.

The first attempt: `bench/origin.mjs --channels 500 --window 25 --seconds 8 --isolation`, on a quiet 32-core EPYC with tmpfs, old (10175d5)
and new (7a07e49) alternately. Each figure is one run's slowest publish, in ms.

| Beside | Old | New |
|---|---|---|
| 24 playlists of 43,200 segments every 2 s | 3,600; 2,950; 2,300 | 25; 22; 27 |
| 500 channels, spread over 2 s, shield restarting | 120; 185; 58 | 550; 58; 57 |
| 500 channels at one instant, shield restarting | 1,030; 1,120; 1,080 | 1,020; 740; 869 |

The 550 ms is unexplained. In that run the machine's virtual processors waited 17 s in all for real ones, but one old
run waited 42 s and stayed under 200 ms. No run with a full window was finished: filling one took over ten minutes on a
loaded machine, where the old program then fell so far behind that it refused a segment as late.

## Long playlists: read them off the loop

The loop parsed each playlist whole, normalised every URI through `std::filesystem`, and built a set of all its names.

- **Chosen.** An upload takes its stamp, its times and its place in the outbox on arrival. A playlist over 16 KiB is
  then read on the scheduler's short lane, and cut there to the 4,096 segments that can still be awaited. Plain file
  names skip normalising. The lane is shared by bytes (`ReadQueue`), because the match's own playlist may be long too,
  and in arrival order it would wait for all 24 others. A short playlist joins the queue only behind its own channel's.
- **Not built: read only what is new.** It would save the processor time as well. But keys, dates, variables and date
  ranges carry over from the skipped part, so each URL needs a saved reader, and the first playlist after a restart or
  a change of origin is still read whole. It would come on top of the lane, not in its place.

## The survey: in steps

Every 4 s an origin listed every object in use in one turn of the loop. That walk was about a tenth of the loop's
profile with the window partly full, and grows with it. It now lists whole channels, about 3,000 objects to a step. A
channel's notes and timeline are read in the same step, so an object that moves between them is never missed. The
25-segment window above is too small to show the gain.

## 3,000 uploads at one instant

The guess was that `State::preview`, which copies the channel map, was the cost. That copy is 2% of the leader's loop.
The profile is flat: a third in libc (string comparison and malloc), a quarter in the kernel. So the burst is about a
second of honest work, and a channel that arrives in it waits its turn.

Taking channels in turn would not help, by reasoning rather than trial: the match has six uploads like each of the
others, so its last one is still served in the last round. Serving the newest first would flatter the benchmark, whose
measured channel mostly arrives after the burst, and hurt a match that arrives at its start. What could work is a
declared priority, honoured in the replicator, the submissions and the order in which sockets are read, or more than one
loop for receiving and copying. A window in the outbox is the cheap way to the first, but lowers throughput between
distant origins.

Snapshots for shields still share a thread with journal compaction. That can delay a shield's start, not a publish.

## Priority

No order serves all 500 within 200 ms, so the origin must know which channel matters. It cannot tell by itself: shields prefetch every
channel, so it sees no audience, and a side channel has the match's shape. Hence a setting. Audiences could ride up on refreshes and make it automatic; that is not built.

| Way to honour it | Verdict |
|---|---|
| A priority queue at each stage | The disk's pool, the peers' disks, the submissions' serials and the leader's batches would each need one, and the messages a flag |
| A fixed window for the other channels | Distant origins commit one batch a round trip, so 48 facts at 80 ms is a tenth of what 500 channels need |
| A window of what the loop can process in the quickest recent step, from 48 to 512 | Chosen, once for storing and once for committing. Every queue behind it stays short, on the peers too |

Two queues lie outside the windows. The server reads a priority channel's connections first, known by their last path, or without TLS their first.
And its copies may use calls to a peer beyond the others' 64. With no priority set anywhere, there is no window. (0.3.0 [replaced](origin-overload.md) both windows.)

A profile of full windows (930,000 objects, a journal of 350 MB) showed two stalls of the loop that the 25-segment window had hidden:

| Stall | Change |
|---|---|
| The journal's scrub checksummed the whole file every 10 s, and merely freeing the buffer took up to 64 ms | Both are done on the long lane |
| Expiry read every channel's window in one entry, for up to 76 ms | Channels are swept in groups of 32, 150 ms apart. An idle cluster still does all in one entry |

The same benchmark with full windows, on 4e446c1, without and with `--priority` alternately. Slowest publish in ms:

| Beside | Without | With |
|---|---|---|
| 24 long playlists | 25; 42; 29 | 30; 40; 30 |
| 500 channels spread, shield restarting | 104; 114; 69 | 89; 44; 44 |
| 500 channels at one instant, shield restarting | 691; 914; 1,070 | 83; 86; 150 |
| The 500 themselves at one instant, p99 | 1,870; 1,820; 2,040 | 1,910; 1,470; 1,480 |

So the windows cost the others nothing, and the 550 ms did not come back. But their burst takes nearly all of the 2 s, client included: on a busy machine it ran over,
and some renditions were refused as late. The windows were filled in 5 minutes, so segments had hardly begun to expire. The disks were tmpfs.
