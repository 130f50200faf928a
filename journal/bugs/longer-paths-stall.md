# The pacer stalled viewers whose paths had only grown longer

**Found by:** a developer (a model), while giving the demands of deleted tests to the simulator.

**How it showed.** On a wide link, every viewer's round trip grew by 300 ms. Viewers stalled in 19 of 40 seeds, 1,735 in all. With the pacer taken out, none did in 20.

**Cause.** Late acknowledgements made the link seem to carry half of the demand. It was then given that half, which it carried, so the estimate stood for the 3 s that it takes to doubt it.

**Fix.** While nothing has been dropped for 8 s, and under half a second of the demand has piled up, the pace is at least three quarters of the demand. The limit on segments under way still
holds, and is what protects a link that has really narrowed. As for [a slow provider](slow-provider.md), an edge with under about 80 viewers is left as it was.

| Seeds with a stall | 300 ms more for all | A link with a deep queue loses 56% |
|---|---|---|
| Before | 19 of 40 | 25 of 200 |
| **The fix** | 1 of 50, and 1 of 200 fresh ones | 25 of 200 |
| Also no limit on those under way | 0 of 40 | At a loss of 58%, 16 of 60 against 7 |
| Doubt after 1.5 s, or 2 s | 1 and 9 of 50 | 31 and 25 of 200 |

On 400 fresh seeds `halve-site-link`, `audio-halve-link` and `guests` stalled in 0, 4 and 26, against 0, 5 and 26. The small `halve-site-link` stalled in none of 8 real runs, and its longest wait stayed at 2 s.

**Test.** The case `delay-most-plays-on` of `simulate_overload`. Before, 5 of its 40 seeds stalled.

**Open,** as `delay-looks-like-a-full-link`. The site is still lowered, and a segment can be held for over 1.5 s.
