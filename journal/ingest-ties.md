# Tying a playlist to its run

The inference that this describes was deleted: see [what replaced it](ingest-no-inference.md).

After [the cut of read-back playlists](ingest-identity.md), crash loops that kept the contract still went wrong. Every finding of the block from seed 24,000,001 was traced, with four older seeds and the two that CI pinned.
**Most had one cause: a rendition with no entries to compare was given to a run, or began one, on timing alone.** `binder/ties.cc` now asks for evidence, and refuses without it.
On fresh seeds a third as many broadcasts went wrong. Those were [traced in turn](#the-next-two-blocks).

## Each finding's fate

Seeds of up to three digits are of that block: 165 is 24,000,165. A seed often failed under several namings.

| Seeds                                                                                                       | Cause                                                                                                                | Fate                                                                                              |
| ----------------------------------------------------------------------------------------------------------- | -------------------------------------------------------------------------------------------------------------------- | ------------------------------------------------------------------------------------------------- |
| `bad_link` 23000049, CI's `stall` seed, `late_close` 13                                                     | A playlist that was held up made its dead run look alive.                                                            | Fixed or refused. Only the wait for a run's admission excuses a late rendition.                   |
| `bad_link` 165, `proxy` 102, `hidden_proxy` 148, `storm` 175                                                | A late rendition began a run of its own.                                                                             | Fixed or refused. If the master names it beside one of the run's, that one gets 7 s to decide.    |
| `origin_restart` 164, `storm` 131                                                                           | A restart passed for a rendition that returns.                                                                       | Fixed. That needs a tie too.                                                                      |
| `bad_link` 23000165, `frozen` 21000195, `outage` 85, `proxy` 119, `hidden_proxy` 52                         | A playlist from before the run was taken for the run's, or a rival's.                                                | Refused, by clause 2.                                                                             |
| `bad_link` 189, `proxy` 11                                                                                  | A run's playlist went to its forerunner.                                                                             | Fixed.                                                                                            |
| `proxy` 20, `hidden_proxy` 186, `storm` 2, `takeovers` 125                                                  | 202 for a file that had come and was left out.                                                                       | Refused, by clause 2.                                                                             |
| `origin_restart` 156 and 200, `crashes` 146, `late_close` 146 and 174, `takeovers` 29 and 124, `outage` 124 | A number's first run trusted another process's uploads.                                                              | Fixed. Until its second segment, a sign of a restart ends that trust.                             |
| `stall` 70, 152 and 195, CI's `outage` seed                                                                 | A backlog came in any order.                                                                                         | Fixed, with the work on lost starts.                                                              |
| `storm` 23000089, 92 and 140                                                                                | A restart with the same bytes showed only in its subtitles.                                                          | Fixed if it follows a life of one segment. Once the video has gone on, the subtitles are refused. |
| `fixed_number/frozen` 200                                                                                   | A successor sent the file that a number's first run had listed and lost.                                             | `restart-unseen`: a retry sends the same. Its twin is in `binder/ties_test.cc`.                   |
| `fixed_number/late_close` 143                                                                               | A dead process's playlist got 200 under its successor's number.                                                      | Fixed. It gets a 202 that is also true of a first attempt that was held up.                       |
| `stall` 24                                                                                                  | After a dead process's file, the run's own playlist was called a second encoder's. Its segments were listed rightly. | Refused, by clause 2.                                                                             |

## Results

These are 200 seeds of each of 32 settings, where the contract was kept, before and after. Ordered backlogs, stricter choices of files and a fix of the oracle came in between.

| First seed                            | Broadcasts | Wrong  | Untrue | Segments lost |
| ------------------------------------- | ---------- | ------ | ------ | ------------- |
| 24,000,001, which the fixes came from | 5,268      | 22, 1  | 26, 3  | 151, 102      |
| 25,000,001, partly traced             | 5,397      | 21, 10 | 14, 2  | 173, 123      |
| 26,000,001, fresh                     | 5,432      | 23, 7  | 14, 5  | 138, 161      |

The first draft of the ties, by itself, took the first block to 13 wrong and 12 untrue, and the second, then unseen, to 14 and 7.
In 1,800 numbered broadcasts of the fresh block nothing was wrong, untrue or lost.

## What failed

| Tried                                                              | Result                                                                            |
| ------------------------------------------------------------------ | --------------------------------------------------------------------------------- |
| Measure a joiner's silence from the run's last playlist alone.     | A packager that waits for each reply was refused after an ordinary restart.       |
| Answer 202 to an untied playlist until its file comes.             | If that never came, the rendition's later playlists queued behind it and got 503. |
| Refuse every first playlist that is a segment behind its file.     | No fewer were wrong, and more segments were lost.                                 |
| Let any repeated beginning that goes on in real time be a restart. | A packager that sent everything once more was listed twice.                       |
| Doubt a number when a playlist only comes again.                   | A numbered run's retries were refused.                                            |

## The next two blocks

`tests/packager/ties_test.cc` replays these by cause.

| Seeds                                                    | Cause                                                                                           | Fate                                                                            |
| -------------------------------------------------------- | ----------------------------------------------------------------------------------------------- | ------------------------------------------------------------------------------- |
| `read_back` 25000041, `storm` 29000074                   | A run's first rendition had nothing to read back, so the others were not cut at their tags.     | Fixed.                                                                          |
| `hidden_proxy` 25000027                                  | A held playlist made a dead run seem to go on, so a restart passed for renditions that return.  | Fixed. A run's progress is measured by its pace.                                |
| `hidden_proxy` 25000034, `proxy` 26000031                | A dead process's first playlist joined its successor, or its own run after that was replaced.   | Refused, by clause 2.                                                           |
| `hidden_proxy` 25000143                                  | Old retries happened to come a segment apart, which proved a restart.                           | Fixed. Only a playlist's newest segment shows a pace.                           |
| `storm` 25000110                                         | A restart showed only in its subtitles, whose playlist overtook its file.                       | Refused, by clause 2.                                                           |
| `storm` 26000158                                         | Long subtitles went to an earlier period that they outlasted.                                   | Fixed in the walker. The shortest rendition sets the margin.                    |
| `bad_link` 25000124                                      | A late rendition got the init segment of a restart that came 0.5 s later.                       | Refused.                                                                        |
| `stall` 26000019 and 29000021                            | A file from before a pause was listed behind it. A rendition that lagged was excused its pause. | Fixed, or refused.                                                              |
| `storm` 26000023, `frozen` 26000150                      | A reused number vouched for a dead process's file at a tag, or for a restart's rendition.       | Fixed.                                                                          |
| `late_close` 25000157                                    | A reused number vouched for a file that came 6 s after its playlist.                            | [Fixed](ingest-lost-starts.md#under-one-fixed-number), after the figures below. |
| `origin_restart` 25000159, `takeovers` 25000198          | 200 for a playlist from before the number's first run.                                          | Refused if the name has had two contents, and else 202.                         |
| `stall` 26000160, `outage` 26000123, `bad_link` 24000018 | One encoder was told that its segments differ from another's.                                   | Refused by clause 2, which names no second encoder as certain.                  |
| `reused_names/hidden_proxy` 24000044                     | The changes above exposed it: of two contents, the one that came the playlist's way was taken.  | Refused, for 30 s after a restart that sends no copies.                         |
| `reused_names/hidden_proxy` 24000076 and 25000034        | A dead process's playlist gets the reply that is due to its successor's.                        | `held-by-a-proxy`: the successor's own is the same, if it overtakes its files.  |

These are 200 seeds of 12 settings in three namings, where the contract was kept, before and after. [Turns](ingest-second-encoder.md) came in between.

| First seed | Broadcasts | Wrong | Untrue | Segments lost |
| ---------- | ---------- | ----- | ------ | ------------- |
| 24,000,001 | 5,268      | 1, 1  | 3, 0   | 102, 112      |
| 25,000,001 | 5,397      | 10, 1 | 2, 0   | 123, 124      |
| 26,000,001 | 5,432      | 7, 0  | 5, 0   | 161, 141      |

Two things failed. To refuse a joiner at once, because only a dead process's file had come, refused a restart on a healthy network whose playlist had overtaken its own. It now waits 0.5 s.
And to let any sign of a restart untie a numbered run's joiner refused an encoder that only sent everything again.

## What is left

No block is fresh any more, so the rate on unseen seeds has not been measured since. Each fresh block so far has had new causes, and `unnamed-crash-loops` stays open.
Where a fault broke the contract, 198 of these blocks' 5,503 broadcasts are still wrong, where 207 were. Those are traced [elsewhere](ingest-lost-starts.md#the-next-two-blocks).
