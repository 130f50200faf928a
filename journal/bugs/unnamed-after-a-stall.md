# Unnamed runs got a dead process's init segment, or a row of gaps, after a stall

Found by: the sweep of rough broadcasts.

| How it showed | Cause | Fix |
|---|---|---|
| `stall` 340001434: a dead process's init segment took the place of the run's own | An upload from just before the run's life gave way to one from within it only for the first segment. Later ones went by each route's last upload, and one route had brought only the dead process's | A rendition whose first init segment was sent in the run's life never takes one from before it |
| `badlink` 500001075: the same, from a dead process's copy that lagged | Its segment was opened as its init segment ended, like the `dash` muxer's. That moved the run's life back over both | Not once a restart is proved since then |
| `stall` 340002556: a row had only gaps | Playlists came last first, so one process was two runs. When the later had left the air, the earlier got the remaining playlists, grew over it, and took away the file of a row that was already made | A playlist that fits both goes to the one that has been on air |
| `stall` 510013202: the same, in one run | Proof of a restart makes every waiting segment be judged again, but for a row's last. A rendition that had passed the row with a gap counted as having filled it | Only a segment counts |

**Tried.** Joining the two runs when a playlist bridges them. Prompt segments that are not listed fell from 0.38% to 0.31% in `stall`. But a rendition that was moved over had lost its place in time,
and in `badlink` 500016208 it stayed out of step through the next run. That is worse, so the runs stay apart.

**Test.** `RareBroadcasts.AnUnnamedRunComesOutRightAfterNoOriginWasInReach` and `RareBroadcasts.ComeOutRight`.

**Cost.** One more field in a feed's note.
