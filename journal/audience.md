# How the audience judges, and stays cheap

**The problem.** Every one of 4,000,000 viewers has to be judged, not a sample, and 100,000 of them must share an
8-core machine with their 50 edges. That is 100,000 requests a second a machine. Hashing each full-size segment
would take about a core for every 3,000 viewers, and parsing each playlist several microseconds and a heap of strings.

## Checking bytes

| Option | Result |
|---|---|
| SHA-256 of every reply, against a list from the packager | Reasoned only. Too slow, and the list would have to reach every machine before the segment does. |
| A fast hash with its value in the segment | Reasoned only. It needs hashing state for each connection, and is still slower than a compare. |
| Keep each whole segment once a process, and compare | Reasoned only. Rewinders need 10 minutes of it: 1.4 GB a channel at full size, none of it in cache. |
| **A 48-byte label, then a stretch of one 64 KB pattern** | Chosen. A `memcmp` against bytes that stay in the core's cache, with 64 bytes of state. |

An intact segment can still be the wrong one. So once for each listed entry a process rebuilds the segment from its
label, takes its SHA-256 and finds that in the URL. It also checks the channel, and that the packager's number and the
playlist's differ by a constant between discontinuities. After that, a reply only has to carry the same label. For
trees whose URLs hold no checksum, the label must name the playlist's own rendition.

The pattern repeats every 65,521 bytes, a prime, so a page or buffer in the wrong place cannot line up. A piece moved
by an exact multiple of that would pass, and one splice of two segments in 65,521.

## Checking playlists

All viewers of a rendition get the same few texts, so a process parses each distinct text once and its viewers hold
pointers. Entries are shared between versions too, which makes "no listed entry changed" 15 pointer compares.

## Timers and ports

Nearly every request puts a 2 s deadline off. The wheel lets an alarm ring early instead, so putting it off is one
compare, and the loop has a single 2 ms timer. How late that runs is recorded for every alarm, and voids the run above
250 ms at p99 or 1.5 s at most. A wait may include up to 2 ms of this.

Connections close with a reset, so hoppers leave no TIME_WAIT. On loopback they come from 16 source addresses, because
the kernel's port search slows once half the range is taken (known beforehand, not measured here).

## What it costs

One process, 15,000 viewers, 1/100 size, loopback with BBR, on a busy 32-core Xeon VM; one run each.

| Audience | Requests/s | User, µs a request | Kernel, µs | Of a core | Memory | Lateness, p99 |
|---|---|---|---|---|---|---|
| Plain players | 15,134 | 3.0 | 12.9 | 24% | 26 MB | 3.0 ms |
| 2% each of hoppers, rewinders and stormers (under `perf`) | 16,316 | 3.2 | 17.4 | 34% | 26 MB | 4.5 ms |

The profile's user side is flat, and `memcmp` leads it. What is left is the kernel's TCP, and hoppers' connections.

The kick-off with 100,000 viewers, 50 edges and 4 shields, all confined to 8 cores, held every promise and guard. At the
peak the audience's seven processes used 2.45 cores (0.53 in user code) and 249 MB, and the edges 3.39 cores.

## Where the player's definition is silent

Each gap is filled in the way that is harder on the tree.

- Playback begins with the first whole segment, so the buffer is only 2 s deep at that moment.
- A viewer has one connection. A held playlist or a slow rewind delays its next segment, and that counts as wait.
- A viewer who is admitted and has no segment after 10 s has stalled.
- A wait is counted apart only if the plan has the edge out, or the edge refused or had closed the connection. A hang
  or a cut body on any other edge stays in the guard.
- A probe measures from the label's time, since it cannot know when the packager was answered. The judge takes the
  packager's own wait off afterwards. A segment that never reaches an edge would give no value at all, so a probe that
  ends the run overdue reports its wait so far.

One is easier: a player never gives up, so that a run shows the recovery too. Its stall is counted all the same.

## What went wrong

The first version checked the buffer before it noted when the session began, so everybody who joined after 10 s had
"never started". Every unit test joined at time 0. The first real rehearsal found it, and a test now joins late.

The first run on separate machines found three more:

- A playlist that came after the buffer had run out was indexed before its first entry, which crashed the process.
- Each connection looked its host up, on Asio's one resolver thread, in a hosts file of 1,000 lines. That took about 6%
  of the machine, and a queue there would pass for a slow edge without showing as lateness. Hosts are now looked up
  once, before the start.
- A hopper made a connection for every hop: 6,600 a second for 100,000 viewers, the largest single cost. It now goes
  round three kept connections and swaps one edge in 16 hops. The second row above fell to 26% of a core (4.4 µs user
  and 11.6 kernel, one run without `perf`). The price is that a hopper can count as a viewer on three edges.

The client assumed that Beast takes a reply's head whole or not at all, and a test that sent replies 1 and 7 bytes at a
time agreed. Beast waits only if the first piece is shorter than a status line. A longer one is consumed line by line,
so headers were lost, and once a process crashed. The test now cuts a reply at every pair of offsets.

Not done: Asio's wait costs an `epoll_ctl` for each request, about 4% of a full machine. An edge-triggered poller of
the client's own would save part of that.
