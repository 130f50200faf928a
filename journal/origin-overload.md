# Overload at the origins

## The collapse

With 201 channels, we gave each origin 0.3 cores for 15 s. Release 0.2.0 had not recovered 50 s later. Its loop stayed at 92%, mostly in ingest's notes and malloc.

An origin took on every request at once, and kept one that its packager had given up. Once a reply took longer than the packager's 0.6 s, each rendition
began again at the next origin with its master, segment and playlist. So the delay made the work that kept up the delay. Entries grew until deciding one looked like a dead leader.
The origins needed a core each with no fault, so we take it that any stall of a second could begin this, as it once did with none injected.

`StarvedOrigins.*` shows the same in virtual time, now that a simulated host can spend processor time.

## What each change gained

One run each, on seven cores of a machine with a load average of 30 to 100.

| Origins | The match has priority | Refused as late | Never acknowledged | Stalls | Campaigns | Recovered |
|---|---|---|---|---|---|---|
| 0.2.0 | No | 8,237 | 7,888 | 3,857 | 161 | No |
| Turns, joined retries, shared calls, a lane for votes | Yes | 2,943 | 0 | 686 | 10 | Yes |
| And a window by round trip, [lost time](origin-distance.md#lost-time), a yielding scrub, the new ingest engine | Yes | 0 | 0 | 34 | 4 | Yes |
| The same | No | 0 | 0 | 472 | Not counted | Yes |

Virtual time separates them further, with 60 channels and 9,000 segments. One lost segment gets 15 playlists refused.

| Origins | Refused as late |
|---|---|
| As 0.2.0 | 5,264 |
| The new engine alone | 2,942 |
| Turns and joined retries alone, with a window of at least 48; of at least 16 | 345; 151 |
| Both, and lost time | 13, with 78 campaigns and no recovery |
| **The same, with the window by round trip** | 0 |

## Turns

| Option | Verdict |
|---|---|
| Refuse each request beyond a limit | A publish needs three in a row, so little of what is admitted is of use. Quick refusals also bring quick retries, and ffmpeg never retries at all. Reasoned only |
| The newest first | The same, for the second request. Reasoned only |
| **Channels in order, and a channel's follow-ups first** | Chosen. One that has its turn catches up at full speed, so the share of wasted retries falls as the backlog grows |

So nothing is refused until memory is full. A retry joins its original only while there is a backlog, because otherwise its time can show an encoder's restart.

## The window

The first version compared uploads with the quickest recent one, and measured afresh at its smallest size. But the other two origins' uploads slow that one too,
so the three windows widened each other, to 100 facts in an entry and more. The base is now the least round trip of a heartbeat plus the least sync of a vote, for the second-quickest origin. Those stay small under load.

The window halves when commits take over three times that and 50 ms, and otherwise grows by a quarter. Storing is left out of that comparison, as a large segment takes long with no queue.

## Copies and votes

A copy had a call, and so a connection, of its own, and votes waited for the same connections and disk threads. Votes now have their own. Small copies share a call, and one that was sent before goes as its checksum.
With entries of up to 2,048 facts from each origin, 256 channels at one instant, 100 ms between origins and the leader killed, a publish fell from 1,089 to 776 ms in virtual time.
On real, near origins with no fault, two alternate runs gave a p99 of 1,210 and 871 ms, against 1,350 and 1,110 under 0.2.0, at a load average of 150. At other busy moments the slowest took 1.6 to 2.7 s, with a fault or without.
So the second still needs free cores, on which we did not measure.

## Syncs

A small program wrote and synced files on a busy virtual disk, ext4 without a journal. One run each, in files a second:

| Way | 4 KB | 800 KB |
|---|---|---|
| 32 threads, each syncing a file and its folder | 5,650 | 1,080 |
| 4 threads, each syncing 32 files in turn, and the folder once | 2,250 | 1,040 |
| The same, with write-back begun at once | 5,730 | 1,590 |
| 32 objects in one file | 29,000 | 2,010 |

256 channels need 768. We had expected groups to win. They hardly do, and where each sync is slow they would put 32 in a row. So files are still synced side by side, and only their folder's sync is shared; we did not measure that by itself.
Packing is the real gain, and becomes worth a new format once parts make the objects many and small.

## Full size

256 channels are 602 MB/s at each origin. The disk took 860 MB/s in the first way above, and a core hashes 1.55 GB/s. The limit was neither: it was the loop, with 31% in SHA-256 and 25% in mapping and unmapping bodies.
With 128 channels on tmpfs, one run each, back to back:

| Origins | A publish, median | p99 | The loop, in cores |
|---|---|---|---|
| Before | 120 ms | 219 ms | 0.86 |
| Peers' copies and reads are hashed on another thread | 44 | 111 | 0.78 |
| And bodies up to 5 MiB come from the heap | 46 | 106 | 0.64 |

That did not reach 256 on seven shared cores; [the manual](../docs/reference/storage.md#what-an-origin-needs) has the figures. Next would be to receive bodies on other threads.

## Past the limit, for 0.6.0

With 512 tiny channels the origins held elections, and every channel fell behind. Turns share a passing shortage fairly, but a lasting one then leaves no channel watchable.

| Option | Verdict |
|---|---|
| Refuse new channels above a measured capacity | It needs an estimate on which three origins agree, and does nothing when capacity falls. Reasoned only |
| Drop all channels' parts first | The overload would end, the parts return, and every low-latency player stall in turn. Reasoned only |
| **After a second of overload, serve by rank** | Chosen. There is no threshold to find: the window passes what fits, and the rest waits, gets 503 after 5 s, and is dropped after 30 |

The rank is the position at which the live event opened, so all origins work on the same channels, and offers by checksum still meet. A channel with no event is last, and `priority` still has its own queue.
One that uses a whole turn of 64 uploads ranks last for a second, so an old channel cannot crowd the others out by sending more. Parts wait for no turn, so a channel that has waited for over a second gets none for 5 s.
It may also use only half of `max_buffered`, or full-size channels that wait would shut out those that do not. That does not apply while nothing can be committed.

**The cost** is that a passing shortage now falls on the newest channels alone. An encoder that never retries can lose segments there which turns would have published late. An event that begins in an overload needs `priority`.

**Elections.** An origin complains of a leader that answers 100 ms later than the other peer. In an overload whoever leads does. Now that does not count if the leader is busy and the others have no time to lead either:
in virtual time, no campaign where there were 42 in 19 s. The peer port also serves votes before copies. An origin that stands still for 300 ms still loses the lead.

One run each, on five cores of a machine with a load average of about 130, where 256 channels fill over half of the loop. The figures are the channels whose every publish took under 1 s, and under 2 s.

| | 999 tiny | 256 tiny with low latency |
|---|---|---|
| Turns | 0; 0 | |
| Rank chooses whose turn begins | 0; 47 | 0; 50 |
| And ends another's turn. Only a channel's oldest upload is measured for delay | 51; 97 | |
| And delays are kept in flat maps. This run began 6 s later | 98; 125 | 55; 71 |

None of these runs with ranks had a campaign. **Half of the capacity is still lost,** as the same cores carry 256 to 384 channels with no overload. Before the last step, delays took a fifth of the leader's loop, as every channel has one.
Reading and refusing 1,200 uploads a second takes about as much, and the window stays narrow, so entries are small. A refusal at the request's head, with a long `Retry-After`, is untried.
