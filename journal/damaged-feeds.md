# Feeds are damaged before real packagers

**The problem.** Every generator of broadcasts wrote its own playlists, so it held only faults that someone had thought of. A real feed loses packets, and each packager misstates the loss in its own way.

**The choice.** `tests/end_to_end/damage/` sends one film by UDP to Shaka Packager and to ffmpeg, under push, with one to three holes, leaps or silences by seed, and cuts the uplink of 40% of feeds. A viewer fetches all that is listed.

- **Pictures are known by their bytes,** since ffmpeg rewrites timestamps after a leap. The film is noise of 32 by 18 pixels, so each picture's last 16 bytes are unique, in every container.
- **It runs in real time,** since undated media is timed by its uploads. It is cheap by sharing: 40 feeds on one cluster take about a minute on four cores.
- **A clip is judged by when the sender sent each picture,** within 3 s. For a dated feed the packager's date will do too, as the manual promises clips by dates.
- **Whole pictures and runs of sound are dropped.** Torn ones are not tried, nor are B-frames, DRM or low latency.

**Wrong guesses.** Shaka Packager 3.4.2 has no option that writes dates. The first judge knew dates only from the live playlist, and so took pictures at a dated clip's end for strays.

**What it found.** 0.4.0 failed 27 of seeds 1 to 40. One fault was the manual's: after 12 s without sound, ffmpeg held all pictures back by 10 s for good. `-max_interleave_delta 500000` cured that.

## What the cures left

Feeds of seeds 1 to 40 with each kind of fault, in one run each. No row had a URL that failed, or an entry that was never listed.

| Program | DASH lacks pictures | A clip is wrong | A hole in a period | Lengths |
|---|---|---|---|---|
| With [holes](holes.md), [air times](air-time.md) and [joined timelines](dash-timelines.md) | 14 | 5 | 0 | 0 |
| With [silence](silence.md), and sound that may break off early in a segment | 0 | 5 | 0 | 0 |
| With all that follows here | 0 | 2 | 0 | 1 |

Those three are known issues. So were the five that 40 fresh seeds then had, from 3001 on.

**A video segment straddles most holes,** since it is cut only at a key frame, while the sound is cut at the hole. That one fact caused nearly all that was left.

- **DASH** left the segment out unless the sound before the hole covered half of it. Now any sound will do. Fresh seed 2007 showed that the first 100 ms were still overlooked.
  Players wait out the rest: with 1.8 s that had no sound, Shaka Player never froze, and dash.js did for 1 and 2 s, in two runs.
  The sound from after the hole could play there, with a `presentationTimeOffset` of its own. That was written but never built: it takes 80 lines, and only halves the wait.
- **A clip** (until [the place of a hole was stored](#where-a-hole-lies)) that began in the hole lacked the segment, which is timed before it. Now it begins a segment sooner if another track had resumed sooner, at a time within the range.
  The first try did not ask for that time. Where a second hole followed, or dates counted a leap, it gave 4 of 80 feeds pictures from long before the range.
  To take the segment without such a witness would be wrong at each hole that ends at a key frame.

**The recipe has `-dts_delta_threshold 60`.** ffmpeg takes a step of over 10 s out of its timestamps. A hole then left no discontinuity, so clips had pictures from 14 s later (seed 1012). After a silence of 13 s, the sound stayed that far behind for good (seeds 1021 and 1030).
The option had seemed useless on ten seeds, before holes were settled. It cured these three. It is no higher because ffmpeg writes a segment of one frame for each 2 s of a step.

## The same damage in virtual time

Real feeds give 40 cases a minute, and each race shows in only some runs. So `damaged_feeds_test.cc` cuts frames as the two packagers were recorded to, mends them with push's code, and holds single renditions up.
It plays about 100 feeds a second on each core, has the same demands, and tries a clip at every second.

| Program | Feeds that fail | Of seeds |
|---|---|---|
| As the real check had left it | 109 | 1 to 1,000 |
| With the place of a hole stored | 70 | 1 to 3,000 |
| With sound that waits for pictures, silence beside a discontinuity, and a first picture left in place | 22 | 1 to 3,000 |
| With the rest of what follows | 26 | 1 to 20,000 |

Seeds up to 5,000, and some later ones, were studied along the way. 200 real feeds then showed what the model lacked: dates, and that a packager sees a frame only when two more have come.
With both added, and the two causes that they showed mended, **47 of 20,000 fresh seeds fail,** from 200,001 on.

## Where a hole lies

Nothing in a mended segment shows whether its hole lay at its end, so clips guessed from the sound. Now push says in a tag how much follows the hole, and origins read that from an unmended segment themselves.
The slot stores it if time has passed, as it has not in a leap. Those pictures were on air just before the next slot, so no second time is needed, and the guess is deleted.

- A period's first segment was timed by its upload, which is after any hole within it. It is now timed by the upload before it.
- Push moved a long first picture beyond its hole, as ffmpeg needs. But the hole may really follow that picture, and then `EXTINF` counts it. That was 2% of all holes.
- A hole in a segment's first frames holds up the segment before it too, so the pause is counted from when that one was due.
- With dates, a hole after a leap seemed to take no time, as the segment before it came late.
- A segment that came in parts lost that place, as it closes by another path, which passed no pause on. Its test had only left the field out by hand. `Parts.FromBothSidesOfAHoleAreInTheClipsOfBoth` sends such a segment through a whole tree, and failed before.
- In MPEG-TS only the longest hole was taken out of a segment's length.

With dates, a hole and a leap in one segment put its last pictures seconds after both times that the check knew for them. They are dated just before the next segment, so the check now allows that too.

## Sound goes by the pictures' clock

- **It waits for them.** After 2.5 s it took a silence for a hole in everything. That was the silence which overlapped returning sound on overloaded cores (seeds 1060, 2035 and 2074), and it cost DASH pictures.
  Now it waits up to 30 s if no video has come that far. Video never waits for sound that is itself waiting: the first try let both wait, and stopped a feed in a backlog.
- **The place of a hole says which clock is meant.** Sound that returned just before a hole was put after it.
- **A foretold step counts as an entry with a timestamp.** It had been subtracted from the sound's own step, which is wrong after an earlier hole.
- **A second hole begins a second period,** also in a track that has only gaps in the first.
- **Silence fills what padding cannot:** the time up to a discontinuity, the time after it, and a step that follows another.
  Silence for every step that padding cannot make up at once was simpler, but the random packager rightly demands no filler for one short hole.

DASH left out a video segment of up to 0.2 s before a hole, as such a segment belongs to the next one's interval. Now it leads its own once the discontinuity has come. Events of 0.4.0 keep the old rule.

## Clips that were timed late on crowded cores

With 70 or more feeds on four cores of a busy machine, Shaka Packager's clips were off by 4 s or more. That failed 9 of 13 such runs of the short check, and none of 5 with 42 feeds or fewer.

The packager itself is late. In one run, 90 feeds and eight busy loops shared four cores, and a plain HTTP server took the uploads in place of push. This is how late the latest of each feed's first four segments came, before any damage:

| Packager | Feeds | Median | Worst |
|---|---|---|---|
| ffmpeg | 60 | 0.3 s | 0.5 s |
| Shaka Packager | 30 | 2.1 s | 3.0 s |

It stayed late for several segments, and then caught up. Undated media is timed by when its packager hands it over, and one that stays late looks just like [an input that has paused](air-time.md#when-the-count-moves).
So this is a limit of undated feeds, which the manual now states, and the check's 3 s are unchanged. The short check has 14 feeds on four cores of its own. 75 feeds beside five busy loops did not show the fault.

## Holes that are close together

The 47 failures from seed 200,001 were traced, and four causes removed. The first three were measured together, on those 20,000 seeds.

| Cause | Fix | Failures left |
|---|---|---|
| Pictures between two holes of one segment had a third time | The stored place of the first hole counts the later holes too, so the segment is in every range from there on | |
| Before a video segment of two frames, the sound's earlier segment counted as reaching its end, so DASH took too little sound and left both out | Sound must reach such a segment's middle | |
| A period's first segment was timed by its upload, which the next hole had held up | A hole takes no more time than its timestamps skip | 23 |
| Sound that had skipped one hole, and waited at a second, gave the video its clock. Run time then leapt with the timestamps, and the sound got no discontinuity | It has not had the time beyond its last entry | 21 |

**Wrong guess.** The third fix first made the upload itself count as sooner. That hid how late it was, which the next segment's pause is counted from, and six other feeds failed.

**9 of 20,000 fresh seeds now fail,** from 400,001 on. That block was not played before the fixes.

## A leap inside a hole

In real seed 7,057 the dates leap by 31 s, and are corrected for that. Then a leap of 277 s falls within a hole of 7.6 s, so ffmpeg takes both out of its timestamps and dates. Later clips were off by the hole, as the correction stayed the same.

While dates are refuted, the time is Tidewave's own count. So it now follows the uploads, as an undated feed's does. It keeps the distance that it had from them, or an encoder behind a delay line would jump by that delay.
`AirTimes.MoveOnAfterAPauseThatRefutedDatesLeaveOut` plays both. The rule that judges a date had two copies, one for the entries of 0.4.0. Both now call `timeline/clock_jumps`.

## What is left

- `holes-close-together`. Where one segment has both a hole and a leap, nothing says which of the two took the time, so a clip can have or lack that segment wrongly. So it can if a second hole follows a segment's last picture.
  Sound between two holes gets a period in which the video has only a gap, and DASH can then lack a video segment. And padding never takes a segment over the target duration, so two short holes leave lengths out for a few segments.
- `sound-on-another-clock` is seed 2005. A silence and a leap add up to over 60 s, so ffmpeg takes that step out of the sound, and leaves the video's shorter one. The sound is then 14 s early, and nothing that ffmpeg sends says so exactly.
  A longer silence alone should do the same. No threshold avoids it, and a higher one floods players with segments of one frame. DASH could go on with silence in place of that sound, which was not built.

Of 200 fresh real feeds from seed 7,000, one showed `holes-close-together`, and one [a leap inside a hole](#a-leap-inside-a-hole).
