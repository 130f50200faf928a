# Restarts and takeovers decided before the evidence had come

**Found by** a developer, who traced [the seeds that were left](seeds-without-a-twin.md#what-is-left), and then every loss and wrong listing in four fresh blocks, from 902,000,001 to 905,000,001.
`ChangesAtOnce.*` plays each seed below. A seed with no naming is of `numbered`.

## Three causes in the design

**The end of a source's time on air was a guess that nothing corrected.** At a switch, the old source's last video segment is still being made, so its end was taken from the usual length.
Sound and subtitles changed over by that guess, often milliseconds before the video came. If the video was longer, they lost their last segment. If an ad had cut it short, they got a gap, which could cover what the source came back with.
Now they wait for the last pictures, and the period's end becomes that of those pictures. Viewers lose nothing by that wait, as the new source's video waits for the same segment.
Seeds: `all_at_once` 894000272, `push/uplink` 555000694, `push/aged_uplink` 902000566 and 902000640. The second had been filed under a twin, wrongly.

**A restart gave up at once on all that the last run had in flight.** The twin says that a restart cannot wait for a segment that may never have been made. But it may take 1 s, and took none.
Often another rendition has had that time, or its file or its playlist has come. Such a segment now gets up to 0.5 s from when the restart was heard. Most of those that were lost had come within 0.15 s.
The cost is that 0.5 s, when an encoder dies between two uploads. A restart with nothing known to be missing waits no longer than before.
Seeds: `push/storm` 902000488, 902000555, 902000884 and 902000951, `outage` 902000303 and 903001544, `storm` 903000884.
In `stall` 903000753 the playlist had come too, but was waiting for its dates to be compared with another origin's. A restart now ends that wait.

**A source could go on air by its sound, while its first pictures were still being made.** Those began earlier than the sound that was chosen. Now sound alone takes over only if its own video is overdue too.
With no master, a source that has sent only sound waits for up to 10 s, but only while the event is not yet offered.
Seeds: `push/uplink` 666000618, `push/aged_uplink` 902000327, `backup` 903001657.

## Which start a playlist belongs to, at a fixed URL

All seeds are of `new_names`.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| `storm` 555000244, 905000007 | A dead start's last segment was lost | Only the next start listed it, and entries that a start had read back were thrown away | They are given to the start before, as its playlist. If that was never heard of, it begins a run |
| `storm` 891000267 | Sound was listed before its pictures' discontinuity | A restart passed for lost playlists, though its playlist showed the skip in its dates | That skip counts |
| `storm` 903001127 | Two dead starts were listed again | A held playlist reached back further than the one that began the run | It still sets where the run begins |
| `storm` 891000290 | A start's only segment was lost | It waited in case all names were new, and the next start took its place | Any restart ends that wait, as with numbers |
| `stall` 904000821, `outage` 904000360 | A short start was lost whole | It waited for a dead run to go on, which looked alive as its old playlist had just come | The time at which that was sent counts |
| `stall` 904000042 | One process became two runs, and a time was listed twice | A rendition's first playlist to come was later than all of the run | It is the run's if its numbers have kept the pace of another rendition's |
| `own_numbers` 904000814 | A joiner lost two segments | Its held playlists were tried again together, and the newest came first | It joins 0.25 s later |

## Other causes

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| `push/uplink` 903001426 | After an outage, two variants got stand-ins 0.2 s before their own segments | An outage was noticed only if the first upload after it was overdue. That was long sound | Overdue variants count too |
| `storm` 903001548 | Sound got a gap though its segment had come | The gap fell due while the segment waited for the video's timestamps | A run's first segments are not given up then |
| `storm` 903000901 | A joiner's segment was lost | It waited 10 s for a discontinuity from a run that had died | A restart ends the wait |
| `push/hidden_proxy` 902000241 | A variant was listed 10 s late | Its first segment was placed by its arrival. The backlog that showed its age came before it was listed, but changed nothing | A guess is made again with each entry, until one is listed |
| `all_at_once` 891000069 | Sound returned 0.6 s off | Its own pace was reckoned with the length of a segment that an ad had cut | The length before counts too |
| `storm` 905000319 | Subtitles were in the period before their pictures | A hole in the video was left out, though subtitles had been listed far beyond it | It gets gaps then |
| `own_numbers` 906000095 | Dated sound joined 16 s early | It had an ad's timestamps, which the video had so far shown only for the programme | A date that is far later makes it wait for the video, as an undated one does |
| `all_at_once` 906000474 | The main's last sound was lost at a takeover | Its last pictures were the first of an ad. The video was so still in the period before, and sound waited only for video in its own | It waits for video in an earlier period of the same time on air, until that has been listed |
| `frozen` 902000677 | Variants were a number apart for the whole event | One joined with an earlier time before the master made it a sibling | Equal lengths serve |
| `all_at_once` 894000097 | A dead variant ended two entries early | The packager had declared those as gaps in the others, and no playlist ends with a gap of ours | It ends with the same gaps |

## The oracle was wrong

`push/uplink` 893000039 and about one in 70 of its family had a "needless" discontinuity. A source came back, was on air for one segment, and lost its uplink again.
Subtitles of 10 s spanned that time, and got both discontinuities. They need them, as every track must count the same ones. The oracle knew that for an operator's switches only.
Now it also accepts them if some track lists a segment of another run between the two.

A second reader (a model) listed the steps that only this change accepts, on 800 seeds from 906,000,001 in nine families with backups. There were 11, counted once for each seed and kind.
All were of sound or subtitles, skipped exactly one period, and had a gap for it, while another track listed another run there. So none was needless.

## A backlog that slides past a viewer

`push/uplink` 904000064 and 904000910 skip an entry, with a window of 20 s. The oracle's viewer looks every 5 s, and a backlog is kept for two target durations, which is 4 s.
As an experiment the viewer looked every 2 s and every 3 s, in eight phases each, and every 4 s in two. Neither seed then had a finding. The viewer was left as it is, and both are pinned as `reloads-too-rarely`.

The second seed led to a real fault, `lowered-backlog-skips-one`. A lowered playlist lists a number once both variants have it, but counts a backlog's 4 s from when its own variant got it.
If the outage fell between the two uploads, that time is over before the entry is first listed, and only the usual window keeps it. In the seed that was long enough. After a faster backlog it is not.

It is not mended. The later of the two slots' times would be the right one. But that time can fall from one number to the next when a ceiling is lifted, and the window must never step back.

## What cannot be known

`PlacementTwins.*` plays the first two. The others are reasoned. All are pinned, under `late-or-gone` or `unreadable-media`.

**Video that is missing beside its sound, at a takeover.** The main's sound comes for a time, and its video does not. In one broadcast the video has died, and the backup must be on air 2.8 s after the last pictures.
In the other it is held up, and comes 0.7 s after that. Both have sent the same by then, and the backup's segment cannot be listed until the slot before it is filled. So that slot is a gap in both.
This is the loss of `push/takeovers` 893000185 and 893000337. A sibling whose backup segment is late too still gets its own, which is why only one variant shows it.

**A backup that has sound and no pictures, beside a silent main.** If the main is dead, the backup's sound is all there is. If the main is only held up, a takeover would replace its pictures with gaps.
The main's next upload can come after any wait. Pictures are worth more, so the sound is left out: `takeovers` 902000586.

**Lost entries of unknown length.** Media has no clock, and the playlists that listed one entry are all lost. The entries after it come 1 s sooner than even lengths would have them.
Either the lost one was 1 s shorter, or the first segment was 1 s late and the rest are prompt. The requests are the same: `storm` 666000679.

**A first segment that is late, or a late start.** With no clock, segment 0 that comes 12 s after the others' was held up, or begins a rendition that numbers from 0: `push/frozen` 902000508.
If it has an ad's timestamp, and the others' first segments could not be read, it is late or joins in that ad: `storm` 904000378. And unreadable sound with no master is what a radio channel sends: `push/aged_uplink` 902000904.

## Wrong guesses

- **Any two lengths can give a rendition's own pace.** Uneven subtitles that lag then matched by chance, and 2 of 1,000 `all_at_once` were newly wrong. The two lengths must agree.
- **No segment that has come should ever get a gap.** Sound that waits at a hole then held the video's gaps back, and a damaged feed lost pictures in DASH. It holds for a run's first segments only.
- **Whatever is not known to be video may be sound.** A switch between two encoders with unreadable media and no master then took 7 s. Only known sound waits.
- **Arrival should overrule numbers when lengths are uneven.** It did not mend 666000679, whose only uneven length was the lost one. It was taken out.
- The wait at a restart uncovered an older fault in `new_names/stall` 555000411: a held playlist reached back into the run before. Such entries are now left out.

## Figures

All families of `simulate_ingest`, on 800 seeds from 906,000,001, which nothing had been fitted to. "Before" is b94c155a. The fix for 906000095 came after this sweep, and is not in it. Four families were played again with it, and only that seed changed.

| Broadcasts | Code | Wrong | Untrue | Flawed | Segments lost |
|---|---|---|---|---|---|
| 96,991 that keep the contract | Before | 3 | 0 | 197 | 17 of 6.3 million |
| | After | 3 | 0 | 162 | 14 |
| 27,809 that break it | Before | 323 | 347 | 407 | 4,728 |
| | After | 322 | 347 | 401 | 4,728 |

| Kind, among those that keep it | Before | After | What is left |
|---|---|---|---|
| A segment is lost | 8 | 6 | Three seeds. 906000474 under three namings, a backup with no pictures under two, and a source that was silent at an end |
| Wrong period | 3 | 3 | All are 906000095 |
| Variants have different numbers | 2 | 0 | |
| Variants are out of step | 5 | 2 | |
| Uneven end | 9 | 4 | |
| Needless discontinuity | 36 | 7 | The fall is the oracle's correction, and no gain for viewers |
| A wait of over 5 s | 24 | 24 | |
| Late end, no master, a gap in all | 8, 6, 1 | 8, 6, 1 | |
| `last-stand-in-late` | 72 | 72 | |
| A refusal | 40 | 40 | All are in `replays`. A file's first upload was lost, and it came with its next play. That playlist still lists the first play, so its 409 is true: `late-or-gone`. The next play is listed |

No family that keeps the contract got worse in any kind. The gain on fresh seeds is small, because each cause is rare: one in several thousand broadcasts of the families that can have it.
Each new block still showed new causes, so more are to be expected.

The fix for 906000474 came later still. On 1,500 seeds from 907,000,001, in each of seven families with backups, it changed no count.

**What got worse.** In families that crash every few seconds, the 99th percentile of the time from a segment's arrival to its listing rose from about 0.05 s to between 0.2 and 0.45 s under push. In `numbered/crashes` it rose from 0.11 to 0.45 s. That is the wait at a restart.

## With real encoders

A second reader (a model) ran ffmpeg against real clusters of this code and of b94c155a, side by side, with the same three schedules of faults. Each had two variants and separate sound, in MPEG-TS or fMP4, under push or at a fixed URL. Subtitles were sent under push in two of the schedules.
Half of the channels had an encoder that was killed seven times, every 2.5 to 6.5 s. The others had a main and a backup, with kills, a switch, and a pause of 6 s. A viewer fetched every entry of every playlist.

No listed entry changed, and all renditions had the same periods and counts. In the crash loops every segment that the encoder's log shows was listed. No difference between the two versions went beyond the timing of a kill.
ffmpeg's subtitle playlists have no dates, so both versions refuse them at a fixed URL. Its `append_list` could not read a playlist back from an origin, so that path was not reached.

## What is left

Each line has a seed in `ChangesAtOnce.HaveFlawsLeft`. None has a twin. Those from 907,000,001 show the same in b94c155a.

| Seed | What happens |
|---|---|
| `backup` 907001020, `all_at_once` 907001166 | A loss of 10 s of subtitles. In the first, a switch gives them a gap 0.4 s before they come. In the second they get gaps of 2 s while they are being made. Both were only read |
| `all_at_once` 907000531, `storm` 907001372 | The lengths slip against the media. In the first that is after gaps in subtitles. Neither was traced |
| `one_cut` 907000961 | The main ends with a marker, its backup dies 0.8 s later, and the event stays open. It was not traced |
| `new_names/late_close` 905000100 | The master is lost, and the one variant on offer loses its playlists for 7 s while another goes on. That passes for new names, so a new event begins. With a number, files that no playlist lists put that off. At a fixed URL they may be a dead start's |
| `all_at_once` 905000067 | A source is off air for 2 s, within 6 s of its sound. That segment is listed after its return, though its first second lies beside earlier pictures. The only other choice is [to drop it](changes-at-once.md#the-oracles-two-allowances) |
| `proxy` 555000636, `storm` 903001389 | A hole gets a gap because video may yet come, and none does. Or it is left out, and sound then comes for it. Both are needless only in hindsight |
| `stall` 555000743 | A restart with lost first uploads waits 5.5 s. It was not traced to the end |
| `hidden_proxy` 555000182 | An end marker that waits for another origin's copy ends the event 0.2 s late |
| `storm` 555000426, 903000210 | Variants fill a hole with gaps of different lengths, or join ahead of their master. They part for a slot, or rarely by a number for good |
| `storm` 903001070 | An event has only subtitles or sound when it ends, and no master |
