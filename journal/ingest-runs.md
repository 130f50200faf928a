# Ingest by runs and rows

[The first two designs](ingest.md) guessed from timing rules which process an upload came from. This one replaced them. [A contract](ingest-contract.md) has since replaced it in turn.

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
| An upload's time on the stream clock | Its age, subtracted by the leader; or the gateway's own history of readings | The history, at first. Both were wrong: [uploads now have their own clock](ingest-clock-and-replies.md). |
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

## Back towards the model

The first build was wrong in up to 140 of 100,000 derived broadcasts where the model had 8. We blamed the additions above, and that was
only part of it. We switched off two dozen departures from the model, one at a time, replayed the failing seeds, and traced the rest.

| Cause | Effect | Change |
|---|---|---|
| A source keeps 96 fences, and dropped the oldest. Three copies fill that in seconds | The only proof of a restart went, and an old init segment was used | It drops the fence that reaches furthest back |
| A name meant its route's last file, and only the nearest fences were noted | About half of the wrong broadcasts with a diverged copy | Both rules are deleted |
| A file from before its run's life counted if no fence showed | A dead process's segment was listed. And after a proved restart, a first segment was lost if its playlist came 1 s later | It counts if it was sent after the listed media began, which no other process can have done |
| A playlist whose run had joined another was answered for the run on air | Untrue replies | It is answered for the run that it joined |
| The same bytes by a new route could pass for a restart on the same input | A lagging copy was listed twice | For 30 s they are a copy |
| A playlist that overtook its segment joined another encoder's run | An unnamed backup with no dates counted as a diverged copy, and did not take over from a main that ended: 22 of 100 such starts | A copy must have brought the run's bytes |
| A source that took over still listed its time on standby | 409 after every failover, at which Shaka Packager exits | 202 |

Two changes go beyond the model. A fence also reopens a cell that has a row, if another track has passed that row. And a playlist is not held
for a file that came before the new process could have made it: a packager that waits for that reply lost its next segment. The first form of that
gave untrue replies to a diverged copy in 9 of 8,000 broadcasts, so it now needs the run to have gone on air.

One thing failed. Letting sources merge sooner, by not counting names reused 30 s apart, broke two unnamed encoders.

## Figures at that point

[Later work](ingest-clock-and-replies.md) replaced these, and the fixes of the last two sections.

`TIDEWAVE_FIRST_SEED=N TIDEWAVE_SEEDS=5000 build/ingest_test --gtest_filter='Rough*'` runs the real gateways and ledger. The target `planted`
shows that its oracle catches eight bugs. A ninth, which lets an earlier named run come back, changed no result in 100 seeds of each setting.

Named runs: 41,000 to 42,250 broadcasts in each of seven settings, from seeds 10,000,000 and 10,050,000, had no fault and lost no prompt segment.
They ran before the last changes to derived runs. The goal of 100,000 in each has not been run.

Derived runs: 0.3.0's manual has the rates, from seed 9,100,000. Per 100,000:

| Setting | First build | Now | The model |
|---|---|---|---|
| Restarts only | none in 5,000 | none in 8,500 | 9 |
| A frozen origin | 50 | 12 | 0 |
| A bad link | 160 | 12 | 8 |
| No origin can be reached | 120 | 35 | 7 |
| Main and backup | 40 | none in 8,250 | 3 |
| A diverged copy | 490 | 141 | 241 |

The small rates rest on one to three cases each, and other seeds on slightly earlier builds gave up to 100. So the model is still missed under faults. Our
oracle is a little stricter: it counts evidence that came until a segment was published, and the model's only until it had a row. No reply was untrue.
Seed 9105149 of a diverged copy lists a segment twice; the model does so in 8 of 10,000. Seeds 9005470 and 9006396 of a total outage never got their last run
on air. In two like them, one wrong match had made a roaming packager's origins seem two sources.

Takeover, with two real ffmpegs on a busy machine, from the main's last playlist to the backup's segment at an edge: at worst 2.95 s with segments of 2 s, and
6.89 s with 6 s. That is 16 cases: named or not, MPEG-TS or fMP4, SIGKILL or SIGTERM. Shaka Packager, restarted at once from files with no name, failed in 0 of 80 restarts.

Of the earlier design's 36 restart cases, 25 are still tests, about ten with real ages for their stale requests or with the new replies. One tested the old notes. The other ten
need what this design gives up for unnamed runs: a backlog that outlives its process, restarts within milliseconds, a single 409, or a run of which no playlist came.

## A span that reached into the run before

Simulator seed 795: an unnamed packager that roams restarts, and then all origins lose power for 5 s. The stream clock stands still, so the new run's playlists
seem to span the old run's life, and the old run's last file at one origin counted as other bytes of the new one, which was refused. A first fix skipped such a file
in one comparison, and the fences then gave the same answer. Evidence about a run now begins after the run before was last alive, for both. On 1,200 fresh seeds of
six derived settings no count changed (4 wrong in all, before and after). 

Seeds 242 and 850547 were another kind: a lagging rendition's first playlist, sent again, spanned too little to overlap its run, began a run of its own, and was
refused as "differs" with no other bytes anywhere. We first waited for that run to be adopted, which never happens, as the run on air already has the rendition. Such a
playlist's reply is now read against the run on air.

## An end while an unnamed backup was alive

`backup.test.mjs` failed in two of three whole test runs, always unnamed with fMP4. We first suspected the init segments, which are equal in both encoders, and then the
offset between the two starts: 48 cases with offsets of 0 to 2.2 s all passed. It took a starved processor. The backup's playlists were held for 3.5 s each as undecided, its next
segments waited behind them on the same connection, and the main's end came due meanwhile. A run of another source than the one on air is now answered at once. With 24 channels on
two busy cores, 7 of 144 takeovers failed before, and none of 192 after.
