# The watch page stood still, or did not do what it was asked

**Found by** an independent tester (a model), in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| After an end and a take-down, the next event stayed paused | A video that has ended counts as paused, which the page took for the viewer's wish | It asks whether it has ended |
| Dragged fully left, it buffered for good, or went to the live edge | hls.js takes a time before the playlist's first segment for one that has fallen behind | The page moves such a seek to the earliest point that can be played |
| `?low-latency` on a channel without it said that no such channel was on the air | Every 404 had that text | It says why |
| A revoked session was followed by a new one 3 s later | The page retries after any failure | It stops. A viewer can still load the page again, so `revoke --session` now says what keeps one out |

**Tests.** `edge-watch-orders.test.mjs`, `edge-watch-notices.test.mjs` and `edge-watch-causes.test.mjs` in `tests/end_to_end/`.

**Cost.** After a session's revocation is lifted, its viewer must load the page again.
