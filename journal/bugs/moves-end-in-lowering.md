# An edge whose viewers could be moved lowered its site

**Found by:** CI, in which the small `halve-edge-processor` was once lowered, and then by traces of that scenario with three runs on three cores.

| Cause | Seen | Fix |
|---|---|---|
| An almost idle neighbour that waited for its core counted as full for 3 s, and offered no room. Half of the site was then short | By reading. It fits CI's run, in which nobody moved | With under 200 viewers a loop, it was full only if it also had a queue |
| Playlist requests come in lumps at an edge that is behind. A half second without any counted as moves that fail | 1 run | Moves have failed once enough viewers have asked and stayed, or after a second |
| The neighbours offer nothing while they greet those who were moved, so a last shortfall of 4 to 18 viewers had nowhere to go | 2 runs | Once a quarter has left, the room that the site had at the start counts for 4 s, less what was used |
| After the moves the edge was idle. But its stops fade over 4 s, and its few viewers were slow to outvote the old waits. So it went on moving, from 400 viewers to 19, and after 3 s asked for a ceiling | 2 runs | A loop that has rested for 250 ms has no queue |

**Tests.** `Control.*` in `src/overload/admission/controller_test.cc`, with one for each row and one for each rule's limit.

**What failed.** Waiting for playlist requests for the whole 3 s: one run of nine stalled 131 viewers, with three runs that lost their processors in the same second.

**Counts.** With three runs on three cores, whose starts were 13 s apart, 0 of 12 were lowered before and 2 of 24 after, and none stalled. So the counts show no gain: the causes are rare, and came up
in 44 traced runs in all. In the last two, the other edges had queues as well, since the cores were full. Lowering is then right, and the scenario's limit fails.

**Cost.** Where moves fail and nobody reloads, a ceiling comes half a second later.

## Again, with the redesigned controller

CI's small `halve-edge-processor` was lowered in 1 run of 11. None of 21 traced runs was, but all of them showed the cause.

**Moves take whoever reloads next, so they remove one stretch of the segment's 2 s cycle.** Those who stay ask in a burst, and then nobody asks. The processor's lag is inferred from the *mean* demand,
and an edge under a quota is still stopped in the lull, for its fills and refreshes. So each lull counted as work left undone: an edge that was on time read lags of up to 12 s, and wanted to move more.
Nobody reloads in a lull, and after 1 s of that the moves counted as failed. The real runs came to 0.7 s.

`halve-edge-quota` in the simulator has that quota and that other work. Each row adds to the one before.

| Change | Runs lowered |
|---|---|
| None | 55 of 2,000 |
| The debt is kept for each viewer, so that it leaves with those who move. A tick with spare time and no waits clears it | 9 of 1,000 |
| While a loop is behind, its capacity is its mean over that time. The figure smoothed over 0.5 s had swung between 99 and 235 in each cycle, around a true 188. Moves no longer fail for lasting 3 s | 17 of 2,000 |
| Once moves have worked, they fail only by evidence: 20 viewers reload, and most of them stay | 3 of 2,000 |
| A tick in which the loop found nothing to do for viewers clears the debt | 1 of 2,000 |

In the last ones that were traced, a fill held the edge up for a quarter of a second while both neighbours offered no room.

**Wrong guesses:** late fills, and the link's `piles_up`. Neither showed in those 21 runs. The first model had segments so small that lowering saves nothing, so it never asked for a ceiling.
