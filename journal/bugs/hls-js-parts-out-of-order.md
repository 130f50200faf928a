# hls.js froze for 3 s after a choice of quality

**Found by** `low-latency.test.mjs`, in 5 of 5 runs.

**Wrong guesses.** The freeze was reported with the lowering, and first seen just after blocking reloads began to wait for their proof. We blamed both. But 0.4.0 failed alike,
every reply was a 200, and a trace showed the hole in the buffer before the ceiling was ordered.

**Cause.** The test set `nextLevel` to the top rendition, which hls.js 1.7.5 had just reached by itself. That empties the buffer from the last whole segment on, which takes a moment.
With no playlist to wait for, hls.js loads at once:

1. The first part of the open segment, again.
2. The whole segment before it, which has gone meanwhile.
3. The open segment's second part, as the first counts as loaded.

The third follows a jump in the timestamps and has no key frame, so the browser drops all up to the next segment. The picture stood for 3.1 s over a hole of 1.5 s.
It needs a whole segment beyond the one that plays a second later, which [the longer hold-back](low-latency-stalls.md) made possible. No playlist can prevent it, unless every part has a key frame.

Eight choices of each kind, two after each of a segment's four parts, with 0.4.0:

| The page sets | Holes |
|---|---|
| `nextLevel`, to the rendition that is being loaded | 6, of 0.5 to 1.5 s. None after a segment's last part |
| `nextLevel`, to automatic | The same |
| `nextLevel`, to another rendition | 1 |
| `loadLevel`, to the rendition that is being loaded | 0 |

**Fix.** The watch page's menu had the same fault. On a playlist with parts it now sets `loadLevel`, which empties nothing, and so do the tests' players.

**Cost.** The chosen quality shows once the buffer has played, after some 4 s. Other pages that set `nextLevel` keep the fault, which is listed under `stock-players`.

**Test.** `low-latency-quality.test.mjs` forces the moment, for the watch page and for `nextLevel`.
