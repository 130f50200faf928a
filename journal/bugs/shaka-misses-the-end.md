# Shaka Player can miss the end of an event

**Found by** repeated runs of `players.test.mjs` on busy cores. In "play to the end", Shaka Player showed the last picture of the lowest rendition, and waited. Its video's duration was still infinite.

**Cause,** in Shaka Player 5.3. It loads a rendition's playlist when it changes to it. If that first load has the end marker, `determinePresentationType_` stops all reloads, but only a reload sets the duration.
On busy cores it changes rendition often, and so met that second by chance. We had put such failures down to our restarts and dates.

**It is open,** under `stock-players`. A server could help only by leaving the marker out of a playlist that it has already ended.

**Tests.** `stock-players.test.mjs` forces the race, beside a player that keeps its rendition and ends. In `players.test.mjs`, the two Shaka Players that still choose for themselves keep their rendition for the last step.
That the failed run met this race is inferred from its state: it logged no requests.
