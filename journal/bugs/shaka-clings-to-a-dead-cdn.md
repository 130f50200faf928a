# Shaka Player keeps asking a dead CDN for one segment

**Found** by an independent tester (a model) of the clients, also in 0.3.0. It is open, as `shaka-clings-to-a-dead-cdn`.
If an overflow CDN dies just before Shaka Player asks it for a segment, the player reports error 1002, freezes for 25 s and skips 6 s.

**Cause,** from its requests. Within 3 s it is steered to the edge's playlist, which has that segment. But it retries the CDN's URL until the segment leaves the window.
With several muxed variants it plays on. With one variant it does not, and it reports the same error if all variants share one audio rendition (10 of 10 runs). Why it keeps the old URL was not traced.

**No fix was tried.** Listing a variant twice would give it another to change to, but viewers would see both, and shared audio would need doubling too.

**Test.** `tests/long/players-after-failover.test.mjs` expects the failure.
