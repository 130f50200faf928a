# The last known wrong answers to numbered runs

The [large sweeps](ingest-comparison.md#numbered-runs-and-tidewave-push) had left six seeds open, and real clusters two faults. One of them had been called unknowable.
Tracing showed that the origins had had the evidence every time. Each fix has a test that failed before it, in `late_uploads_test.cc` or `packager_test.cc`. None adds a constant or stored state.

## The seeds

| Seed | What happened | Cause | Fix |
|---|---|---|---|
| `all_at_once` 13000045 | A switch repeated 4 s | The video's shortfall counted twice: in the period's end, and again for a segment across that end | A variant does not go past a takeover to make up a shortfall. A gap does, as at a restart |
| `all_at_once` 13001717 | A switch skipped 2 s that both sources had | The source on air was dated by its slowest variant, and the other by its promptest | Both by the promptest that they share |
| The same | 6 s of subtitles got 409 | Their arrival put them 1.3 s early, so they seemed to lie across the switch, and were skipped to even out lengths | A feed in doubt is not skipped for that |
| `hidden_proxy` 13001220 | An end lost a segment that had come 7 s before | At an end every deadline counts as reached, also the one after which a hole is left out without asking the other tracks | They are asked. `tidewave end` had the same bug |
| `hidden_proxy` 7002808 | "Too late" for a published segment | Retries of segments 0 and 2 passed for a restart that keeps pace, as segment 1 was old | Both segments must have been sent again. A run that may be all retries is never told that a published segment is not |
| `proxy` 19000126 | "Waiting for" a file that had come | A held playlist made the run seem younger than the file | Under a number, any unclaimed file counts |
| `joiners` 13002136 | Undated audio joined after a tag that it lay before | It was listed on its arrival alone | It waits for its next entry, which has the tag or not. In this seed that takes 6 s |

**A wrong guess: the joiner had a proof.** Its twins did send the same, but only because the test stopped before their next entry. A proof needs a deadline that somebody depends on,
and no session waits for a rendition that is not yet in the master.

Two smaller faults showed in the traces. A source that an operator had put on air was told for ever that it "is going on air". And a key that came just after the end marker passed for
a restart's first file, which put the end off by a segment.

Two seeds of restarts that read their playlists back were also the walker's fault. A tag looked for its period only within half a segment of its arrival, though video opens
that period soon after long subtitles begin (`new_names/storm` 24000116). And a period that they had missed was taken for their own, though it was far shorter than their segment (`fixed_number/storm` 24000188).

## A backup that is catching up

On an overloaded machine a backup's segment was listed after the main's of 1 s later. The record shows that it was made before the main's last, and that its playlist got through 12 s late.
The next came 1 s after it. Unlocked sources are compared by arrival, so it seemed new. In virtual time, any backlog that came after the main had died repeated all of its overlap.

| Option | Result |
|---|---|
| Wait 0.5 s, so that later playlists date the first | Our first guess. The record rules it out: the backlog came at only twice real time |
| Always date a run by its best pace so far | Reasoned only. After its input had paused for a minute, a backup would be useless for that long |
| **Date overdue entries by the earlier ones, until one comes at the usual pace** | Chosen. Right with 10 ms to 1.6 s between segments of 2 s |

A backup whose input really paused now takes over one segment later, and loses nothing. One that goes on at the usual pace and never catches up sends just what that one does, so its lag is repeated.
`LateBackup.*` has the twins.

## An event that was never offered

This had been seen once, with the old engine. The new one set the master at an end marker, but not when another codec or ladder began the next event, nor when only audio had come.
Now every end offers the part of the packager's master that has come, or else one made from the media. Several unreadable tracks of which no master names one as a variant still cannot be offered.

## What is left

Nine settings of numbered runs, 2,000 seeds each from 13,000,001. Four of the seeds above are from that block, so this shows that nothing got worse, and is no fresh rate. It was measured before the joiner's fix.

| Of 18,000 broadcasts | Wrong | Untrue | Segments lost | Flawed |
|---|---|---|---|---|
| Before | 1 | 0 | 22 | 77 |
| After | 0 | 0 | 14 | 63 |

The 14 are audio or subtitles, in 8 broadcasts with a backup. The first in each got "standby" or 409. The five settings with network faults have 40 of the flawed broadcasts.
All settings that keep the contract, numbered and pushed, were also played on 300 seeds from 1,000,001, and no count rose. In 4,500 broadcasts with joiners, only `storm` 13002293 has a new finding: an event of nothing but subtitles has no master.

**Tried, and taken back.** In `storm` 33 a variant joins at a restart, and gets another number than its ladder. Counting from its own start, and not the period's, did not mend that. [Its causes](bugs/joiner-out-of-step.md) were found later.

**The oracle was wrong twice** (`reused_names/storm` 24000143 and 24000092). Of two runs' segments with the same bytes, it took the later. It now first takes the one whose run has the period, and for a stand-in the one that was lent.
