# Low-Latency HLS at the edge

**The problem.** hls.js and Shaka Player were 8.0 s behind the encoder. [The origins](parts.md) now publish parts. The edge had to list them at once, though its playlists
wait for a release and then settle for 360 ms, and still never go backwards or change an entry. [The manual](../docs/low-latency.md) has the results.

## Held requests

Each held request was tried again at every tick and every freshness mark, about 60 times a second. Blocking reloads and the start gate had queues of their own, and parts would have needed a fourth.
Now a request names a key, a mark and a deadline, and one table with three ordered indexes wakes it at the first. Two polls are left: admission's waiters at each of its steps, and all requests at each tick
while the site is evacuating. Requests that wait for a fetch are still called back by it. The gain in processor time was not measured.

## No settling and no release

A low-latency session's δ is zero: nothing settles, and every request waits for a mark that is newer than itself. A blocking reload gets that while it waits for its part.

An ordinary playlist takes the ceiling at its slot's release, which comes after all of its parts. Here the source of segment n is fixed by the position at which n − 1 closed, so its
`EXT-X-MAP` can stand before its first hint. Whether the lower track fits is judged at n − 1 too. It cannot go by "it had parts", as parts are forgotten while their segment is still listed.

The first draft hinted that init segment with `TYPE=MAP`, as the specification suggests. ExoPlayer's parser skips such a hint, and would decode the hinted part with the old one.

A property test reads 400 states of random broadcasts, and remembers all that a session was told. It found three faults in the first version:

| Fault | Broadcasts until found |
|---|---|
| A segment was lowered at its close, after the track's own parts had been listed | Under 100 |
| Only the playlist's own track had a discontinuity at a lowered number, and it appeared before listed parts | Under 100 |
| A playlist that gaps held back renamed a part, as the parts before it had been forgotten | Under 2,000, after 400 had passed |

## What the players taught

| Seen | Cause | Change |
|---|---|---|
| Shaka Player reported a critical error at the first lowering | A segment closes about 30 ms after its last part. In between, the hint named a fifth part, whose init segment then changed. The mock had closed both at once | A part that brings its segment to the last one's length waits for the close |
| hls.js froze for 5.5 s at a restart of the encoder | It loaded no whole segment until the earlier parts had left the playlist | No parts are listed before a segment that has none: 0.1 to 2.2 s in four restarts |
| Shaka Player got two 404s for each segment without parts | Hints went on for 16 s | They end with the parts |

The first change makes every fourth part about 30 ms later, and so misses the goal of 50 ms at p99. Waiting only while a ceiling is pending would avoid that, but leaves the 404 for a ceiling that
falls in those 30 ms. That was not built. A hint at an encoder's death still gets its 404.

## The hold-back

| | hls.js, median | Shaka Player |
|---|---|---|
| 1.8 s, at a load average of 286 | 2.69 s | 2.44 s |
| **1.65 s,** at 42 | 2.50 s | 2.05 s |
| The same with the folders in memory, at 76 | 2.32 s | 2.14 s |

Our first design had 1.8 s, for a change of leader of 0.4 to 0.8 s. In nine rehearsals with nearby origins that delayed a part by 0.33 s at most, so three parts suffice, as the specification recommends.
One of the manual's runs of each fault, and those of the links, had 1.8 s. Single joins differ by up to 1 s, so five of them cannot tell these rows well apart.
On the shared disk, each segment's last part of four renditions came 100 to 430 ms late. That was not traced.

MediaMTX is 0.3 to 0.7 s quicker with hls.js. Its hold-back of 2.5 parts is 0.4 s of that, and it stores nothing.

## The rehearsal

Each synthetic part is a self-describing segment inside a CMAF chunk, so viewers check every byte of parts and of whole segments alike. Low latency is a share of its own, not a habit, so hoppers have it too.
The first run had 46 stalls, all in its last 200 ms: the packager had always stopped a segment early. The next had parts 0.8 s late with no fault, as a new handler in front of the gateway did not pass on
uploads in progress. The players' test had no assertion that would see that, so it now asks for a part that is listed a second before its segment.

A cap to half the load at 1% of the bytes stalled ordinary viewers too (11 of 153). That is beyond what the built-in scenarios ask, and was not run without parts. The manual's rows on links are the built-in scenarios' small forms.

## Not done

- **Viewers per core.** 300 full-size viewers made 3.4 times the requests with parts, and the edge took 2.2 s of processor time against 2.5 s. At that size the difference is noise. No peer was measured.
- **Dealing out δ,** so that a full edge's viewers do not all fetch at one instant. The 60% comes from arithmetic, not from a measurement.
- **A quicker ceiling for a narrow uplink.** It is still found by whole segments.
