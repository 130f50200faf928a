# Two processes at one URL

The inference that this describes was deleted: see [what replaced it](ingest-no-inference.md).

[Real clusters](outside-check.md) and [the comparison with 0.2.0](ingest-comparison.md) showed that the [binder](ingest-contract.md) mixed the requests of two processes where it could have told them apart.
**Second encoders are now mostly kept out, and playlists that are read back are no longer the main cause of wrong listings. Crash loops with no number still go wrong when the network fails too.**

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

## Refusing what is in doubt

More rules for guessing had stopped paying, and 0.2.0 lost 60 times as many segments. So the next step asked for evidence, and refused without it.

| Cause | Now |
|---|---|
| One process's rendition joined another's run. | Refused, unless the run was alive while it was made. |
| Renditions read back different dead processes' segments. | A discontinuity after a missed segment begins a run, and every other rendition's tag goes to that run. The earlier try lacked the second half. |
| A restart that read back got its forerunner's unlisted file. | Its own is preferred. After a silence the old one is refused. |
| Only a held playlist showed a dead process. | Its time is kept, and what was sent before it is refused. |
| A playlist on a closed connection got a later process's init segment. | One from its own lifetime is preferred. |
| A rival took over while other renditions went on, or became a backup by changing origins. | It must outlive the whole run, and its files count among its origins. |
| 200 went to a playlist that had overtaken another content, and 202 to one whose file was there but disputed. | 202 and 409. |
| A first segment of 0.4 s, as from Shaka Packager, made the next playlist a restart. | A whole segment must have been missed. |

The fixes were made from the seeds above. These are 200 of each setting from 21,000,001, before and after. Two changes of the walker came in between.

| Broadcasts | Wrong | Untrue | Segments lost |
|---|---|---|---|
| 3,529 crash loops with no number, contract kept | 20, 16 | 21, 9 | 89, 68 |
| Of those, the 400 of `read_back` | 7, 3 | 0, 0 | 12, 5 |
| 671 in which a fault broke the contract | 17, 15 | 18, 13 | 29, 32 |
| Of those, 67 with the same names in a stall | 4, 2 | 2, 1 | 1, 2 |
| 200 with a copy that diverges | 1, 0 | 76, 26 | 7, 7 |
| 200 with a second encoder | 13, 13 | 32, 14 | 204, 180 |

**The wrong guess was that the traced seeds stood for the rest.** On them a draft took the first row from 34 wrong to 12.
On the fresh ones `new_names/storm` even rose from 4 to 6.

| Tried | Result |
|---|---|
| Begin a run at a tag that is only 250 ms late. | No fewer wrong, and more needless discontinuities. |
| Let such a run inherit no init segment. | 7 wrong and not 11 in broken `storm`, but a late ad that returns to its old one is refused. |
| Take a rival's repeated first playlist for its own. | Copies that diverge were listed. |
| Refuse an init segment that came while the first segment was being uploaded. | It stopped most wrong init segments of a second encoder, by refusing the first encoder's segments. A wider form listed wrong keys. Neither is in. |

## Cutting off what is read back

Of the wrong listings that were left, 21 needed playlists that are read back, and 10 a second encoder's init segment. The first kind had one cause: the restart's playlist still listed dead processes' entries,
other ones in each rendition, and every rule about age, numbers and joining measured from those.

| Cause | Now |
|---|---|
| Dead processes' entries | `binder/read_back.cc` cuts the playlist at the tag before any other rule sees it. The run's renditions begin together there, whatever their numbers. Four finer rules went. |
| A quick restart passed for an ad | A sender that began with a tag marks its starts. Its next tag with no ad marker needs only 250 ms of silence. |
| Two init segments during the first segment | Both are in doubt for one segment. A second encoder shows by then and takes its own. If none shows, the older is a dead process's. |
| 202 for a file that had come and was left out | One check, for all the reasons for a 202, makes that 409. |
| 200 for a playlist that only another copy's late upload made look fresh | Only its own copy counts, and its latest possible time of sending. |
| "These segments differ", behind a proxy | An origin cannot know that, so the reply names both causes. |

Seeds from 24,000,001, 200 of each setting, before and after. The fixes came from three other blocks. The settings are those above, with `read_back` and `storm` under a fixed number too.
One fix of the walker and one of the oracle came in between.

| Broadcasts | Wrong | Untrue | Segments lost |
|---|---|---|---|
| 3,793 crash loops, contract kept | 34, 10 | 27, 17 | 119, 100 |
| Of those, the 600 of `read_back` | 11, 0 | 4, 0 | 16, 3 |
| 807 in which a fault broke the contract | 41, 27 | 10, 9 | 63, 59 |
| 200 with the same names behind a proxy | 1, 2 | 8, 1 | 3,650, 3,650 |
| 200 with a copy that diverges | 3, 3 | 11, 6 | 33, 33 |
| 200 with a second encoder | 13, 7 | 15, 5 | 134, 96 |

Blocks differ a lot: before the change, the first row had 16 to 34 wrong.

| Tried | Result |
|---|---|
| Refuse both init segments outright. | With a second encoder 902 segments were lost and not 180, and a restart after a failed start was refused for good. |
| Refuse only while the second encoder is remembered. | Half a minute after it stopped, its init segment was listed after all. |
| Begin a run at any late tag of a sender that marks its starts. | Retried ads were listed twice, in 2 of 200 `storm` broadcasts. Hence the ad marker. |
| Leave a number's first run uncut. | `fixed_number/read_back` was wrong in 8 of 200, and not 1. |
| Answer 409 for a dead process's unlisted file too. | 33 of 200 broadcasts on a healthy network got a needless refusal. |
| Make a backup only of a rival that keeps to its origin for two segments. | A healthy backup got one more 409. |

Holding a crash loop back until one process has lived was not built. Several of the traced cases had a single restart and a retried request, which it would not have mended.

## What is left

Two causes have twins in `binder/identity_test.cc`. Of two encoders with the same numbers and pace, either may be the quicker. And a playlist that overtakes its copy's first odd file looks like that of a copy that lags.
These were traced, and a receiver could tell them:

| Seed | Cause |
|---|---|
| `reused_names/frozen` 23000150 | A backlog in any order is called a second encoder's. |
| `reused_names/intruder` 23000019, 21000094 | With two encoders that change origins, files and playlists are paired by their routes. |
| `reused_names/intruder` 21000069 | A second encoder that counts from the clock uses the run's names before the run does. |

Not every finding was traced. Those with a lost start [have been since](ingest-lost-starts.md).
Those of crash loops that kept the contract have [an entry of their own](ingest-ties.md).
