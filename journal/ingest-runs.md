# Ingest by runs and rows

[The first two designs](ingest.md) guessed from timing rules which process an upload came from. This one replaced them.

## The problem

Each rule fixed one seed and left the next. On release 919eca0, with stock ffmpeg or a small synthetic packager:

| Set-up | What happened |
|---|---|
| A main gets SIGTERM beside a backup | The match ended |
| A main is restarted beside a backup | They took turns, up to five times |
| Video of 2 s beside audio of 1.92 s | Every video segment got 409 after 752 s |
| Three to five restarts, no network fault | Something was listed wrongly in 12 of 100 broadcasts |

Two histories can bring the same requests at the same times (*twins*), so no set of rules can be exact for unnamed uploads.

## The design

An exact core puts one run on air at a time, and never asks which run an upload belongs to. The URL says so, or a sorter derives
it from when each request was sent, which `TCP_INFO` tells even after a freeze. A row gives one number to one position of one
run in all tracks of a family, so nothing is levelled afterwards. A small executable model came first; the C++ was written from it.

| Question | Options | Chosen, and why |
|---|---|---|
| Where a playlist's reply is decided | By the leader, asked again every 100 ms; or by the gateway, from its own committed ledger | The gateway. A held reply costs no log entries, and no longer holds up the next playlist. |
| What a record holds | One note per channel; or one per run, feed, track, family and name | The second. A playlist's record stays under 1,000 bytes whatever its length. |
| An upload's time on the stream clock | Its age, subtracted by the leader; or the gateway's own history of readings | The history. The clock stands still in an outage, and ages would then reach back into the run before. |
| Renditions that are cut differently | One leading family that the others follow; or families as equals | Equals. Audio of 2 s comes before video of 10 s, and would have led. |
| When a track leaves its family | By its segments' lengths; or by where they end | Where they end, 100 ms off. Audio jitters by a frame for ever, and 1.92 s is only 80 ms short. |
| The upgrade | Refuse old origins' votes, and take a snapshot after upgrading; or make the new notes unreadable to them | Unreadable. A new origin does not lead an old one, so in a rolling restart the notes change only when the last old origin goes down. Agreement needed one line. |

## What the model lacked

Real packagers, and tests, are often faster than real time, wait for replies, or run a process per rendition. Each needed something:

- A run that contradicts another begins after that one's last new segment. Beginning after its last *playlist* lost a rendition in 3
  of 70 restarts of Shaka Packager, whose repeated subtitles had prolonged the old run.
- Published bytes under their old name count again only at the pace of a broadcast, with new dates, or after an end marker. Without
  this, a packager that sent its window once more had it listed twice.
- A rendition that joins lists one segment, which half the time overlaps no playlist. It joins the run before if it came within a
  segment's time. Allowing 0.8 s more merged two processes on a bad link.
- A file from outside its run's life counts after 0.5 s if nothing shows another process. This is what a packager needs that waits
  for a slow disk. Its first form, which also took files that had been held up, made about 1 in 100 rough broadcasts wrong.
- A diverged copy could take the source's name from the good one, by being first to list twice. The run that came by both routes now keeps it.

Wrong guesses: that an init segment sent just after a playlist was that run's (it was the next process's, in 1 of 100 broadcasts with a frozen
origin); and that a run which went on from an earlier one could answer 200 for that one's names (untrue in 1 of 100).

## Figures

`TIDEWAVE_FIRST_SEED=N TIDEWAVE_SEEDS=5000 build/ingest_test --gtest_filter='Rough*'` runs the real gateways and ledger.

Named runs, 37,500 to 46,250 broadcasts in each of seven settings from seeds 5,000,000 and 6,000,000, gave two faults. One segment was lost when an end
came while its run waited to go on air; that is fixed. In seed 5007815 a copy that diverged under one name, and so broke the contract, had a
segment listed twice; that is open. The goal of 100,000 in each setting has not been run.

Derived runs, 5,000 broadcasts each from seed 7,000,000. None of these had an untrue reply or a segment listed twice.

| Setting, with 3 to 5 restarts a broadcast | Wrong | Twins | Prompt segments not listed |
|---|---|---|---|
| Restarts only | 0 | 0 | 0 |
| A frozen origin, 5% loss | 1 | 8 | 0.12% |
| A bad link that holds requests up | 7 | 38 | 0.15% |
| No origin can be reached | 6 | 78 | 0.12% |
| Main and backup, sources named | 3 | 12 | |

That misses the model, which had 0 to 8 wrong in 100,000 here. The additions above are the likely cause, as is `append_list` with other bases in
each rendition. A diverged copy gave 29 wrong in 5,000 (the model: 12). The two settings that need names gave 298 wrong in 1,000 behind a
proxy, and 258 with two unnamed encoders that both restart every few seconds.
