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
