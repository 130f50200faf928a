# Another CDN, as a front and as overflow

**Problem.** Behind nginx, 0 of 320 segment requests hit, as each path held a session's token. Leaving the token out of the cache key gave 310, and served paid
segments to anybody. And a full fleet could only refuse: 24 of 40 viewers got 503 with a `backup_url` set.

## As an origin

`/cdn/` has the same files with no session, and needs the CDN's key. `tests/end_to_end/cdn.test.mjs` has 400 viewers of one rendition each fetch a master, and four
playlists and segments, through the manual's configurations. Six runs on a busy machine:

| Cache | Of 3,600 requests, reached the edge | Hits |
|---|---|---|
| nginx | 12 to 15 | 99.6% or more |
| Varnish | 17 to 25 | 99.3% or more |

Nearly all misses are playlists, one a second, so the rate rises with the audience. nginx has fewer as it rounds `max-age=1` up to the next whole second.

The test first asked for 99%, and failed on busy cores. There its own viewers took 51 to 72 s in place of 10, and caused 39 to 65 pulls: still each segment once, and a playlist once a second.
It now asks for just that, which allowed 23 pulls in a run that kept time, where 99% had allowed 35.

A pull is not rationed. As a session it would have been far beyond its share, and so been served last on a full link, just when the CDN matters.

## Signing an overflow viewer's segments

| Option | Why, or why not |
|---|---|
| nginx's `secure_link`, for each viewer | The cache needs our secret and its own syntax, and stock Varnish cannot check it. Each viewer's playlist would differ, so an edge would write it for each request |
| A signature in the query | A cache that is told to ignore queries serves the segment to anybody |
| **One signature for each segment, in the path** | The cache needs no secret: a forged URL is a miss, which the edge refuses. All viewers share the playlist's text. Chosen |

The price is that a listed URL can be passed on until it expires, which gives no more than passing on the segment would.

**No entry may change,** so the CDN's URL cannot come from `cluster.toml`, which edges reload at different times, nor the signature from the newest key. Both ride in a
signed ticket in the playlist's URL. For the same reason a player that cannot be steered stays on a CDN that has failed. A 307 to the plain playlist would save it, and change its entries.

## What real players showed

The CDN was killed under hls.js and Shaka Player.

| The pathway of the edge's own segments | hls.js froze for | Shaka Player |
|---|---|---|
| Relative, as in every other master | 0.2 s | 58.2 s |
| Absolute | 0.2 s | 0.2 s |

Shaka Player bans a failed URL for 60 s, and drops each pathway whose host is a part of that URL. A relative pathway's host is the empty text, which is a part of every URL.

**A wrong guess** came first: that steering was too slow for it. It gives up on a variant every 2 s, so the period on a CDN went from 5 s to 2 s. That alone changed nothing.

**Coming back.** At first a quarter of the CDN's viewers were sent home at each question while the site had any place at all. One free place would have called
thousands. The rate now falls with the site's vacancy. This was reasoned, and not measured.
