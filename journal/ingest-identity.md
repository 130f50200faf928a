# Two processes at one URL

[Real clusters](outside-check.md) and [the comparison with 0.2.0](ingest-comparison.md) showed that the [binder](ingest-contract.md) mixed the requests of two processes where it could have told them apart.
**Second encoders are now mostly kept out. Crash loops with no number are no better than before, and still wrong more often than in 0.2.0.**

## Causes that were removed

| Cause | Now |
|---|---|
| With equal numbers, a claim got the next playlist, even one that came just when the run's was due. | Each of two live encoders keeps its own pace, and that decides. |
| A rival's uploads counted against the run's own playlists, and its late copies belonged to nobody. | They are the rival's. |
| A rendition that a dead run had never listed joined it after 0.5 s. The restart's other renditions showed just later. | It waits until the run goes on, a restart shows, or a segment has been missed. If its file has not come, it gets 202 at once. |
| Names were asked only when no timing fitted, and only of the last run. | Where starts have new names, these are asked first. |
| A key counted if it came before the segment's upload had ended. | It must have been sent before the playlist. |
| A restart that read its playlist back lent its init segment to a dead process's segments. | Life after a discontinuity proves nothing for what lies before it. |
| A copy that lagged passed for a restart with the same bytes. | A copy proves no restart. |
| A number that had been used twice still vouched for its connections. | It does not. |
| A ring that closed on the names of an ad went unnoticed. | Other content under the name shows it. |

## Results

Seeds from 12,000,001, 200 of each setting, none of which was used for a fix. Each cell is 0.2.0's engine (29bffa2), 5f69e63, and this change, with which some fixes of the walker came too.

| Broadcasts | Wrong | Untrue | Segments lost |
|---|---|---|---|
| A second encoder | 198, 68, 10 | 85, 84, 20 | 3,967, 1,392, 51 |
| A copy that diverges | 0, 4, 2 | 109, 80, 66 | 0, 21, 13 |
| A ring | 6, 3, 2 | 6, 1, 1 | 0, 0, 0 |
| Keys and init segments replaced | 59, 55, 55 | 0, 1, 1 | 0, 0, 0 |
| New names behind a proxy, contract kept | 0, 2, 0 | 0, 10, 3 | 3,747, 25, 1 |
| Playlists read back, both namings | 0, 5, 7 | 0, 3, 3 | 20, 9, 8 |
| The same names, contract broken by a stall | 1, 7, 6 | 0, 4, 4 | 0, 5, 6 |
| 19 settings of crash loops with no number, contract kept | 25, 32, 34 | 6, 46, 31 | 5,810, 106, 90 |

Two real ffmpegs at one URL, 0.2 to 2.5 s apart, were right at all 8 offsets. Before, 3 were wrong.
In each of the 21 seeds in which CI finds a replaced file listed wrongly, a replacement had not come when its segment was listed. That is `replacement-never-came`.

## What failed

| Tried | Result |
|---|---|
| Take a rendition for a restart's as soon as the run is overdue. | Live encoders whose first requests were retried were listed twice. |
| Refuse two init segments that were both sent while the first segment was made. | A restart after a process that had just failed sends the same. So a second encoder that starts then can still lend its init segment. |
| Accept an init segment only from half a segment before the media. | A packager whose first segment was 1.3 s late got 412. |
| Leave out a dead process's piece that only its successor lists. | `new_names/storm` was wrong in 9 of 200, and not 5. |
| Begin a run at every discontinuity that is a segment late. | It was wrong in 7, and an ad break lost a segment. |

## What is left

- Restarts that read their playlists back can leave a tag in only some renditions, which then get different periods. The times of the uploads would tell, so this is no limit.
- A dead process's init segment, or its rendition's first playlist, goes to its successor after a lost start. Most of the traced cases are `restart-unseen`. Those on closed connections are not.
- A rival that repeats its playlists or changes origins can still be given one of the run's.
