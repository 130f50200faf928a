# What the releases of fixes cost

## Release 0.4.0

[Another entry](earlier-figures.md#release-040) has the figures. We expected fewer admitted viewers, since every body is now charged to a budget, and could see no difference: the two ranges nearly coincide, and a step of the climb is 5%.

The delays changed between 825745ce and 61024726, when the [default `delta` became zero](bugs/frozen-clock.md). An hour earlier, by the same method, 825745ce had 1,273 viewers against 1,258, a publish of 737 ms against 714, and a start-up of 82 ms against 76.
A whole run, with its audience, took 2% more processor time than 0.3.0's then, and 8% more afterwards.

## Release 0.2.0

Viewers per core beside release 5c03064, on one machine: the median and range of three alternated rounds of `tidewave bench`.

| | 0.2.0 | 5c03064 |
|---|---|---|
| Realistic path, full-size, TLS | 1,549 (1,547 to 1,604) | 1,633 (1,542 to 1,724, two rounds) |
| There, a playlist's p99 in ms | 127 (121 to 135) | 33 (32 to 34) |
| Loopback, 1/100 size, TLS | 57,995 (53,064 to 59,330) | 54,387 (53,613 to 59,160) |

On the path this release was measured with its core 53% busy, and the last with 69%. The table is from before the last fixes. Alternated with 3f7d5cb, of that time, a build with nearly all of them had 1,554 (1,510 to 1,695) against 1,585 (1,428 to 1,786) in four rounds.
On a slower machine it had 700 (463 to 730), and 5c03064 had 879 in its only round of three that passed.
These are costs, about 0.7 of what a viewer costs nginx 1.31 with BBR. But an edge keeps 30% in reserve, so in three runs 0.2.0 admitted only 0.58 to 0.74 of the viewers that nginx carried.
In `make run` a published segment was listed and fetched within 786 to 819 ms at p99, in three runs. Release 5c03064 took 147 to 152 ms.
