# Seeds that were filed under a proof which was not about them

**Found by** [an independent reader (a model)](../remaining-limits.md), who saw that six random broadcasts were pinned under limits without a twin. Each turned out to have a plain cause. A sweep of fresh seeds then showed four more causes.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| `holes` 100779 | In a hole of 38 s, the video got a gap, and its segment 409 | The time in which nothing of a run came counted as one rendition's lag, unless the run was known to be one process | It never counts if no stand-in is to be had |
| `backup` 82000064 and 82000485 | At a switch, the old source's last subtitles or audio were left out | The track changed over by its usual length, but the source cut it short for an ad | It waits until 0.8 s after the variants' last segment, while the source lives |
| `takeovers` 82000486 | One variant got a gap while its sibling waited for the same time | Only a dropped variant waited for a lender | Every variant does |
| `joiners` 93000839 | Undated subtitles joined a period late | A joiner just after a tag waits for its second entry, but stopped waiting once another tag came | It waits on, if it lies in the period's first half |
| `all_at_once` 93000382 | Undated audio returned 0.4 s off | Its 1.92 s passed for uneven video's 2 s, so it took the video's place for that number | Its own lengths count first, if its own arrivals agree with them |
| `stall` 65 and 184 | Every track had a gap at one number | A joiner that had lost entries was listed beyond the live edge, so the time between could no longer be left out | It treats that time as any track treats a hole |
| `all_at_once` 555000737 | Audio returned in the period before an ad | It filled its hole while a long video segment, which had the tag, was still being made | It waits for a variant that is still sending |
| `new_names/ladders` 555000537 and 555000788 | A dropped variant got gaps | At a fixed URL, the next run's master replaces the one that gave it its ladder | Each feed keeps its ladder then |
| `new_names/proxy` 555000800 | A run's only segment was lost | A playlist that is not offered waits, in case all have new names. At a fixed URL, a restart did not end that wait | A later run with an offered variant ends it |
| `new_names/stall` 555000411, `storm` 555000568 | A published segment was said to be too late | The reply looked only at the run that the held playlist was put in | It looks for the same entry in the others |

Seeds with no naming are of `numbered`. `BroadcastsThatWentWrong.*` plays them all.

## A tag after a pause

[One number is one process](../holes.md#one-number-is-one-process) had switched off all inference of a restart in numbered runs, and five pinned crash loops under a fixed number got worse.
The twin that it rested on is narrower: a tag that another rendition has had, with the same count. Only that one is now taken at its word. A tag that no rendition has had, or whose entry far outlasts the period, is placed as before.

`open-findings.txt` is again what it was before that change, less seed 65. `storm` 24000188 and 26000158 are right, and 26000023 and 29000074 have no wrong answer that they lacked then.
The twin itself cannot be had both ways. `Alignment.*` plays both sides, and the one that breaks the contract is pinned as `restart-unseen`.

## Figures

All 156 families of `simulate_ingest`, on the same 1,000 seeds from 555,000,001. Four of the causes above were found in that block, so the second row of each pair is no fresh rate.

| Broadcasts | Code | Wrong | Untrue | Flawed | Segments lost |
|---|---|---|---|---|---|
| 121,072 that keep the contract | Before | 5 | 2 | 272 | 22 of 7.9 million |
| | After | 0 | 0 | 260 | 17 |
| 34,928 that break it | Before | 433 | 411 | 580 | 5,578 |
| | After | 410 | 411 | 556 | 5,585 |

A gap in all tracks fell from 15 broadcasts to 2.

**What got worse.** In `storm` 555000644 a segment now takes 5.0 s. Without the wait for a variant it does not, but then 555000737 is listed wrongly. In `stall` 555000743 a wait of 5.5 s has replaced a gap in all tracks.
Of those that break the contract, `fixed_number/storm` 555000460 is newly wrong, though that family's wrong broadcasts fell from 44 to 39. `fixed_number/ladders` has one more flawed broadcast, and one fewer wrong one.

**Wrong guesses.** `stall` 65 was taken for audio that filled its hole too soon. That wait did not mend it, and was dropped, until the sweep showed that it had mended 555000737.
A joiner was first held only if a track had listed entries past its time. In seed 65 those playlists are lost, and the joiner's own lost entries are the better evidence.

## A second block

41 families were then played on 1,000 seeds from 666,000,001, which nothing had been fitted to. Of 34,927 broadcasts that kept the contract, the fixes above took the wrong ones from 9 to 7, the untrue from 1 to 0, the flawed from 113 to 100, and lost segments from 15 to 14.
Gaps in all tracks fell from 25 to 4, but waits of over 5 s rose by 8, mostly in the same broadcasts. So fresh seeds still show new causes, about one in 5,000 broadcasts. Four of them were mended:

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| `ladders` 666000859 | A new variant was a number off, and later got gaps | It joined at a takeover, ahead of its master and its ladder | It waits as at a restart |
| `holes` 666000126 | One variant took a hole for a still picture, and its siblings did not | Sound came between their uploads | It follows a variant that has shown the same hole |
| `holes` 666000848 | After a long hole, audio got a gap and 409 | It was due 2.5 s after the run resumed, though its segment had yet to be finished | It gets its length too, if no stand-in is to be had |
| `push/uplink` 666000571 | A takeover repeated 4 s | Audio with long segments passed for audio that had outlived the video | It must have come after the video was overdue |

No family got worse by these. **Wrong guess:** `holes` seemed to, and the second fix was rewritten for that. The cause was another change, made in between: see below.

## A witness's hole was overlooked

When sound was made to [wait for the pictures](../damaged-feeds.md) in fb9bd396, the wrong broadcasts of `numbered/holes` rose from 3 to 13 of 2,000. One rendition took a hole for time that another had had, and was listed that much too late.
The other's segment did show the hole, by the step that it foretold. That step was left out in two cases:

| Seed | Why it was left out | Fix |
|---|---|---|
| `holes` 666000349 | Feeds are placed one by one. Sound that had waited for a long video segment saw it before its turn, and took it for one that waits at a step | An entry with no step counts as placed |
| `push/holes` 777000439 and 777001326 | Video ignores a step at which sound waits, as that may be a silence. It also ignored the hole in the sound's last segment | That hole counts |

| Wrong broadcasts of 2,000 | From seed | Before | After |
|---|---|---|---|
| `numbered/holes` | 666,000,001 | 9 | 1 |
| `push/holes` | 666,000,001 | 4 | 1 |
| `numbered/holes` | 777,000,001 | 6 | 0 |
| `push/holes` | 777,000,001 | 4 | 0 |
| Each of the two | 999,000,001 | 5 | 0 |

The second case was found in the second block, so only the third is fresh. On 200 seeds of every family, only `holes` changed.

The one that was left, 666001882, was wrong before fb9bd396 too. After a hole of 36 s, a variant got a stand-in and 409, as its sibling came 20 ms sooner: the sound had had that time before the hole, which counted as the variant's lag.
Now the time in which nothing of a run came is no lag even if a stand-in is to be had. That changed no other finding in these sweeps.

**Wrong guess.** The first fix let any unplaced entry foretell a step, also one that waits at a step of its own. That mended the first case, but 44 of 6,000 damaged feeds then failed, where 13 had. Now 11 of those 13 do, and no others.

## A third block

Blocks of 400 to 1,000 seeds, from 888,000,001 and 891,000,001, showed two more causes. The first fix also mended fresh seed 891000109, and neither changed any other finding in 7,200 broadcasts.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| `holes` 888000308 | A hole of 1.2 s got no discontinuity, and the sound a gap | The video took it for a still picture, as a segment of sound that was cut a second later seemed to play through it | Sound that has shown the same hole has not played on |
| `push/storm` 888000272 | A variant's first segment, which came late, was listed within the ad that followed | The ad began with the same timestamp, which was near enough to its date to refine it | A timestamp does not count beyond a tag that both the date and the playlist's count put later |

Two wrong answers stay, and are pinned under `changes-at-once`. In `all_at_once` 891000069, unreadable and undated sound returns 0.6 s off. Preferring another language's numbers to the video's did not mend it, and was dropped.
In `new_names/storm` 891000267, long sound at a fixed URL is listed before a restart's discontinuity. Neither cause was traced further.

A second reader (a model) traced four more losses. All four were there before these fixes.

| Seed | Cause | Now |
|---|---|---|
| `all_at_once` 891000132 | After a switch, a gap made up for the subtitles' shortfall and so reached beyond the main's time on air. The main's next subtitles were dropped as covered. Then the backup died, and the main returned with just that time | Fixed. What a source makes after it has left the air stays for its return |
| `holes` 888000417 | The input stopped between the video's cut and the sound's, 0.08 s later. At the deadline the sound had sent what a dead rendition has | Pinned as `late-or-gone` |
| `takeovers` 888000021 | The main's uploads were held up, and a variant came 0.1 s after the backup's was published | Pinned as `late-or-gone` |
| `new_names/storm` 891000290 | No master had come, and the event had one variant. A restart listed only the other, as its second playlist was held for 11 s. That looks like new names, so it waited until the next restart had taken its place | Pinned under `changes-at-once` |

The fix changed no other finding in 4,400 broadcasts from seed 894,000,001. These sweeps found more, which were there before too:

- `all_at_once` 894000272 loses sound in a like way. An ad cuts the video short at a switch, so the source's time on air ends later than its pictures. A gap fills the rest and covers the ad's first sound, with which the source then returns.
  It is pinned under `changes-at-once`. Keeping every tagged entry could block the entries behind it, and was not tried.
- `push/takeovers` 893000185 and 893000337 each lose a video segment, and `all_at_once` 894000097 ends unevenly. `push/uplink` has a needless discontinuity in 5 of 400 seeds, such as 893000039. All are now pinned as right in `ChangesAtOnce.*`: see [late pictures](late-pictures-at-a-takeover.md) and [changes of source](changes-of-source.md).

## What is left

This is what was left then. [All of it has been traced since, and most of it mended](changes-of-source.md).

`storm` 666000679 puts unreadable, undated video 0.6 s off after lost playlists of uneven segments. That looks like `unreadable-media`, but no twin has been written, so it is pinned under `changes-at-once`.
The losses of the second block that were traced are long subtitles after a silence, and segments that only the next start lists. Three more were traced later:

| Seed | Cause | Now |
|---|---|---|
| `push/takeovers` 666000348 | The main's marker ended the event though a backup's segment had just come. Only playlists counted as signs of life, and the backup's was 1.5 s late | Fixed. A file that no playlist has followed puts the end off by up to 2.5 s |
| `push/takeovers` 666000446 | Nothing of the backup came from before the marker until after the end | The twin of a dead backup. It is pinned as `late-or-gone` |
| `push/uplink` 666000618 | The backup took over by its sound, before any master or pictures. Its first sound was older than the main's last, but its first video segment then began with it | Pinned under `changes-at-once`. Until the pictures come it looks like a radio channel, where that second would be a repeat |

**Wrong guess.** At first any file of the backup counted. Then one whose video had stopped held the end off with its sound, which `StoppedVariants.KeepABackupFromHoldingOffTheEnd` forbids.


In the first block, seven seeds still lose a segment. One is pinned under `changes-at-once`, and each of the others is like a twin of [`late-or-gone`](../ingest-placement.md#what-cannot-be-known):

| Seed | What came after viewers had gone on |
|---|---|
| `all_at_once` 555000129 and 555000184 | Subtitles of 10 s, from a rendition that had been silent |
| `takeovers` 555000415 | A backup that was silent at an end |
| `push/takeovers` 555000222, `push/storm` 555000891 | A run's last segments, after the next run's first |
| `push/uplink` 555000694 | Audio at a takeover, where the old source's video was cut later than usual |

`changes-at-once` keeps what has no proof, with one seed for each symptom: a gap in all tracks, a wait of over 5 s, a late end, a variant out of step, and a segment that only the next start lists.
