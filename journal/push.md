# `tidewave push`

**The problem.** Stock encoders are poor senders. ffmpeg reads no reply and retries nothing, Shaka Packager stands still while its one origin hangs, and both use their names
again after a restart. The only safe recipe was a `tee` of three `dash` muxers, eight lines long. An origin has to guess which upload a name means, as requests are lost and
held up on their way. On loopback none is, so that is where to decide.

## Names

| Option | Outcome |
|---|---|
| Number each upload as it comes | Reasoned only. A replay still gives one name two numbers, and an origin that missed an init segment never gets it |
| Name by checksum | Reasoned only. Two segments of silence share a name |
| Name a segment when it is first listed, by its playlist and sequence number | Chosen. Rings, replays and restarts need no case of their own at the origin, and what is never listed is never sent |

An entry means the newest upload of its name that has *begun*, since ffmpeg's playlists overtake their segments' bodies. Two connections can also be read in either order, so a name that
was listed before waits 0.5 s for a new upload. That is the one guess left: a ring whose upload begins later than that after its playlist is taken for a replay.

A segment leaves only once it is listed, which for ffmpeg's `hls` muxer and Shaka Packager is milliseconds after its end. Low-latency parts must leave sooner. There is room for that:
an upload is known from its head on, and its name follows from the next number. The server and `Transport` would have to stream bodies.

## Delivery

Each playlist has a queue, and each origin a cursor in it. An origin may hold a playlist's reply for seconds, so a queue goes on after 0.5 s.
Queues first stayed within 3 s of each other, lest the audio of a backlog run away from its video. That was only reasoned, and [lost segments](push-backlogs.md).

What one origin has accepted is on two disks, so the others are offered it for only 10 s more. Otherwise one dead origin would fill the spool.
The spool is in memory: a push that dies takes its encoder with it, and a disk would save only the backlog of an outage at that moment.

## Other users of the machine

| Option | Outcome |
|---|---|
| A secret in the URL | It stands in the list of processes |
| A Unix socket, or a network namespace | Not all encoders can use the first, and their inputs need the network |
| Ask the kernel who owns the other end | It forgets that on close, and ffmpeg closes without waiting |
| The same, with an empty user name in the URL | Chosen. ffmpeg then waits for `100 Continue` |

Some HTTP libraries refuse such a URL, so a bare `{url}` is plain, and there a connection that has already closed passes on the secret. No way was found to close that gap without privileges.

## What it costs

`node bench/push.mjs SCALE 30`: six renditions, 30 segments for each way, taking turns in one cluster on 3 cores, with data folders in memory. The 32-core machine had a load of 38 to 67.
The delay runs from a segment being ready until an edge lists it. Each cell has two runs.

| Median (90th percentile), ms | 1/100 of the bytes | Full size, 18.8 Mbit/s |
|---|---|---|
| Direct to one origin | 630 (654), 653 (680) | 673 (698), 687 (705) |
| Direct to all three | 638 (669), 656 (685) | 695 (726), 700 (732) |
| Through push | 637 (663), 662 (691) | 703 (733), 703 (730) |
| Push's share of a core | 1.04%, 0.35% | 1.58%, 0.86% |
| Its memory after 70 s | 16 MiB | 171 MiB, and growing until it keeps 256 MiB for replays |

The first runs woke the loop every 5 ms to look for the encoder's exit, and the second every 50 ms.

## What went wrong

- A hung origin was never reported, as its calls were dropped at 10 s and timed out at 15.
- With `sh -c 'ffmpeg ...'`, SIGTERM ended the shell at once, and push closed its port before ffmpeg's last segment. The order of two log lines showed it, in the trial of OBS. Push now waits for the process group.
- The fuzzer sent a master and a media playlist to one path. Skipping to the newest master then skipped segments.

## Tests

`RandomEncoders` sends rings, replays, replaced init segments and keys, base URLs and restarts to three real origins that hang, die and are cut off. It allows no lost or wrong segment, and 600 fresh seeds passed.
`push.test.mjs` runs the manual's recipes, and real players.
