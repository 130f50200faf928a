# An empty origin copied a history that had been given up

**Found by:** a second reader of [the fix for given-up folders](other-history-overwrites.md), on real processes.

**How it showed.** origin-2 came back on a longer, given-up folder, and origin-1 started empty while origin-0 was paused for 0.7 s. origin-1 copied origin-2's history, no origin was ready, and new viewers could not play.
If origin-2 ran 5c03064, a restart of origin-1 then made the two ready on that history. Cold caches listed its segments in place of all six acknowledged ones, in 3 of 3 runs. origin-0 stayed out, and kept its files.

**Cause.** An empty folder fits every history, and so does a backup from before the fork. There were four faults:

| Fault | Fix |
|---|---|
| A starting origin copied whichever peer it heard first | It copies at once only from a voter of this release. From any other it waits until it has heard both, and has the entries of the likelier one: a voter before a starting origin, and a log with authors before an earlier release |
| A peer was judged only when its message came. So an origin could hear both while empty, copy one, and join before the other's next message. That is what lost the segments | Before it joins, it judges both peers' last messages by the log that it has now |
| Two starting origins with folders could join beside a voter of another history, if they had heard each other first | They cannot |
| 5c03064 votes once one peer shows it a folder, and then answers shields | Until it votes it is shown an empty one, while the third origin is unheard or a log names an author |

| Option | Outcome |
|---|---|
| Take nothing from a starting peer while the other votes | Reasoned only. If the starting one is ahead and cannot reach the voter, the stream would stay down. A test now guards that case |
| Take nothing from an earlier release once a peer names an author | Reasoned only. Entries that do not fit are how the fork shows |
| The first fix alone | Tried. It passed the marked tests, but made the second fault easy to meet: when all three start and one is late, an origin joined in 4 of 4 tests. From a backup, the third fault remained in 2 of 8 |
| **All four** | Chosen |

A wrong guess was that 5c03064 voted first, and was then believed. The logs show that origin-1 joined first, 1 ms earlier.

**Tests.** `GivenUpAndHeardFirst.*` and `GivenUpBesideAnOldFolder.TheRunningHistory*` all failed before, and `TheVoteOfAnEarlierRelease*` in 4 of 8. `NobodyChoosesBesideAnEmptyFolderThoughOneStartsLate` and `AnEarlierReleaseIsGivenNoGroundToVote` failed without the second and fourth fixes.

| Also run | Outcome |
|---|---|
| Real processes, with the given-up folder under 5c03064 or this release, longer or shorter, beside an empty folder or a backup, with pauses of 0 to 1.5 s | The kept history was served in 32 of 32. Before, the given-up one was, both from an empty folder and from a backup |
| Real clusters that go from 5c03064 to this release, while one to three origins restart in any order, some empty | 216 rounds of starts, all ready within 1.0 s |
| Such starts beside a given-up folder in virtual time, with random delays, loss and cuts | None of 3,200 took the wrong history, or stayed down beside a voter |
| `simulate --seed 7100001 --seeds 3000` | All passed |

**Cost.** Two starting origins exchange no entries until the third answers. They could not join before that anyway.

**Limits.** While 5c03064 runs on the given-up folder, the emptied origin may wait until that is upgraded, as `status` asks. If all three start, one given up and one on a backup from before the fork, two disks are old, and those two could win. That [has been fixed since](given-up-history-wins.md).
