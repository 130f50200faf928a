# Figures of earlier releases

[The manual](../docs/performance.md) has today's.

## Release 0.4.0

Beside 0.3.0, on one idle machine of 32 cores: the median and range of three alternated runs. The first two rows are from `tidewave bench --measure capacity --seconds 4`, and the others from `make run`, with 100,000 viewers.
The build, 61024726, lacks the last fixes.

| | 0.4.0 | 0.3.0 |
|---|---|---|
| Viewers admitted on one core | 1,240 (1,209 to 1,361) | 1,232 (1,175 to 1,389) |
| There, a playlist's p99 in ms | 82 (80 to 125) | 78 (74 to 80) |
| From publishing to listed and fetched, p99 in ms | 385 (377 to 418) | 737 (705 to 770) |
| Start-up, p99 in ms | 229 (229 to 233) | 88 (86 to 184) |
| A segment's wait, p99.9 in ms | 74 (74 to 76) | 46 (36 to 86) |

## Players

These figures, and those on loopback, are of release 5c03064, on other machines.

Beside a load of viewers on home links, hls.js never stalled. It played the top rendition on clean and lossy links, and on shared ones only 79 to 95% of the bitrate that it got from nginx.

Segment waits can miss their 500 ms guard: for newcomers in `home-links` (516 to 540 ms at p99.9), and while viewers are moved off a starved edge (up to 1.4 s).

From the encoder's `PROGRAM-DATE-TIME` to the screen, hls.js with default settings and 2 s segments was 6.7 to 8.4 s behind, in ten joins on one machine.

## On loopback

Viewers per core, medians of four rounds. Do not plan with these.

| | 5c03064 | 919eca0 | nginx 1.31 |
|---|---|---|---|
| Full-size, TLS | 2,591 | 2,697 | 1,908 |
| Full-size, plain | 9,440 | 8,010 | 5,673 |
| 1/100 size, plain | 53,160 | 53,837 | 36,616 |

See also [storage](../docs/reference/storage.md#measured) and [caching](../docs/reference/caching.md#measured). [The journal](loopback-figures.md) has older figures on loopback, with more peers.

## Origins with many channels

`node bench/origin.mjs --channels N`, single runs on three cores of a busy Xeon VM, before [the origins' loop was made cheaper](origin-loop.md). The manual keeps the first three columns.

| | 1 channel | 51 channels | 51 channels | 510 channels |
|---|---|---|---|---|
| Data folders on | disk | disk | tmpfs | tmpfs |
| Objects stored | 1,850 | 94,600 | 94,600 | 946,000 |
| A segment and its playlist, median | 33 ms | 142 ms | 93 ms | 694 ms |
| The same, p99 | 45 ms | 168 ms | 101 ms | 1,100 ms |
| Busiest origin, cores | 0.11 | 0.15 | 0.19 | 0.42 |
| Largest origin's memory | 37 MB | 137 MB | 139 MB | 1,390 MB |
| Its peak (`VmHWM`) | 54 MB | 397 MB | 398 MB | 3,830 MB |
| Start to ready, with its data | 0.04 s | 0.7 s | 0.8 s | 8.0 s |
| Start to ready, empty | 0.16 s | 0.6 s | 0.6 s | 7.5 s |
| Empty to full copies | 3.0 s | 14 s | 8.1 s | 76 s |
