# A check from the outside

## Problem

The simulator and the rehearsal were written beside the system, and share its parser and its assumptions about packagers.
`tests/outside` was written from the documents alone, in another language. It records what clients send and get, and judges the
record afterwards, so a run can be judged again with a stricter check.

## What it found

Its packagers are rougher than the simulator's: they crash repeatedly, lose uploads and let playlists overtake segments. In 123
runs it found six bugs that the simulator had passed over. Five were in how ingest reads a restart, and two of those lost an
acknowledged segment. The sixth was an origin on a corrupt disk that reported no missing copies.

| Later run | Result |
|---|---|
| 32 fresh seeds on e99a29b, with `--cuts --rough 3` | 29 held. One gave no verdict. Seed 2106 lost an acknowledged segment of a crash-looping packager, and seed 2108 refused two of its playlists. Both are open |
| 32 more on dce6583 | 29 held, and nothing was wrong or lost. Seeds 3009, 3015 and 3027 each refused one or two playlists of a crash-looping packager with 409. Open |
| 10 nodes on separate machines, e99a29b: a power cut for each origin and for all, and two partitions | Every check that applies held |
| A 60-minute soak with 392 faults, on an early build | Nothing was wrong or lost. 16 of 17 series were flat. One origin's memory grew from 71 to 82 MB after the window was full, which is not explained. Deadlines were not judged, as the machine lagged |

## What we would do differently

Ingest decides from names, numbers and timing whether an upload is a restart, a lagging copy or a diverged one. Each fix so far has
added a rule, and each wider search has found another case. One check now guards the reply: a playlist is refused if the bytes just
uploaded under its newest name are not published. Extending that to every name that a playlist newly lists would turn the remaining
losses into refusals, whatever the rules guess.
