# Tying a playlist to its run

After [the cut of read-back playlists](ingest-identity.md), crash loops that kept the contract still went wrong. Every finding of the block from seed 24,000,001 was traced, with four older seeds and the two that CI pinned.
**Most had one cause: a rendition with no entries to compare was given to a run, or began one, on timing alone.** `binder/ties.cc` now asks for evidence, and refuses without it.
On fresh seeds a third as many broadcasts go wrong, so `unnamed-crash-loops` stays open.

## Each finding's fate

Seeds of up to three digits are of that block: 165 is 24,000,165. A seed often failed under several namings.

| Seeds | Cause | Fate |
|---|---|---|
| `bad_link` 23000049, CI's `stall` seed, `late_close` 13 | A playlist that was held up made its dead run look alive. | Fixed or refused. Only the wait for a run's admission excuses a late rendition. |
| `bad_link` 165, `proxy` 102, `hidden_proxy` 148, `storm` 175 | A late rendition began a run of its own. | Fixed or refused. If the master names it beside one of the run's, that one gets 7 s to decide. |
| `origin_restart` 164, `storm` 131 | A restart passed for a rendition that returns. | Fixed. That needs a tie too. |
| `bad_link` 23000165, `frozen` 21000195, `outage` 85, `proxy` 119, `hidden_proxy` 52 | A playlist from before the run was taken for the run's, or a rival's. | Refused, by clause 2. |
| `bad_link` 189, `proxy` 11 | A run's playlist went to its forerunner. | Fixed. |
| `proxy` 20, `hidden_proxy` 186, `storm` 2, `takeovers` 125 | 202 for a file that had come and was left out. | Refused, by clause 2. |
| `origin_restart` 156 and 200, `crashes` 146, `late_close` 146 and 174, `takeovers` 29 and 124, `outage` 124 | A number's first run trusted another process's uploads. | Fixed. Until its second segment, a sign of a restart ends that trust. |
| `stall` 70, 152 and 195, CI's `outage` seed | A backlog came in any order. | Fixed, with the work on lost starts. |
| `storm` 23000089, 92 and 140 | A restart with the same bytes showed only in its subtitles. | Fixed if it follows a life of one segment. Once the video has gone on, the subtitles are refused. |
| `fixed_number/frozen` 200 | A successor sent the file that a number's first run had listed and lost. | `restart-unseen`: a retry sends the same. Its twin is in `binder/ties_test.cc`. |
| `fixed_number/late_close` 143 | A dead process's playlist got 200 under its successor's number. | The same: so does a first attempt that was held up. |
| `stall` 24 | After a dead process's file, the run's own playlist was called a second encoder's. Its segments were listed rightly. | Open. |

## Results

These are 200 seeds of each of 32 settings, where the contract was kept, before and after. Ordered backlogs, stricter choices of files and a fix of the oracle came in between.

| First seed | Broadcasts | Wrong | Untrue | Segments lost |
|---|---|---|---|---|
| 24,000,001, which the fixes came from | 5,268 | 22, 1 | 26, 3 | 151, 102 |
| 25,000,001, partly traced | 5,397 | 21, 10 | 14, 2 | 173, 123 |
| 26,000,001, fresh | 5,432 | 23, 7 | 14, 5 | 138, 161 |

The first draft of the ties, by itself, took the first block to 13 wrong and 12 untrue, and the second, then unseen, to 14 and 7.
In 1,800 numbered broadcasts of the fresh block nothing was wrong, untrue or lost.

## What failed

| Tried | Result |
|---|---|
| Measure a joiner's silence from the run's last playlist alone. | A packager that waits for each reply was refused after an ordinary restart. |
| Answer 202 to an untied playlist until its file comes. | If that never came, the rendition's later playlists queued behind it and got 503. |
| Refuse every first playlist that is a segment behind its file. | No fewer were wrong, and more segments were lost. |
| Let any repeated beginning that goes on in real time be a restart. | A packager that sent everything once more was listed twice. |
| Doubt a number when a playlist only comes again. | A numbered run's retries were refused. |

## What is left

None of these is proved.

| Seeds | Cause |
|---|---|
| `read_back` 25000041 | On a healthy network, a process lists only audio and dies. Its successor's video begins a run, and the audio's tag then adds a second discontinuity. |
| `new_names/hidden_proxy` 25000027, 25000034, 25000143 | A proxy that does not show delivers a dead process's playlist just before its successor's, whose renditions are then split between two runs. |
| `storm` 25000110 | A restart with the same bytes is missed, and its subtitles begin a period of their own. |
| `bad_link` 25000124, `origin_restart` 25000159, `late_close` 25000157, `takeovers` 25000198 | Not traced. |
| `stall` 26000019 and 26000160, `proxy` 26000031, `storm` 26000023 and 26000158, `outage` 26000123, `frozen` 26000150 | Not traced. |
