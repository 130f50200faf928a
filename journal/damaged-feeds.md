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

## A second sweep

Of 60,000 seeds from 600,001 on, 52 failed. These are their causes, with the failures that were left after each step. Fixes in one row were measured together.

| Cause | Fix | Failures left |
|---|---|---|
| Padding that was owed from before a discontinuity was added after it, where players take their time afresh | Padding ends at a discontinuity | |
| DASH left out a video segment of a few frames that had a discontinuity on both sides | It is a period of its own | 29 |
| Sound from between two holes of one video segment went by the clock from after both, so its period began before that segment | It begins no earlier than that segment | |
| Sound that had skipped one step took the video's clock for a stranger's | An earlier segment that lies beside the step shows that they share it | |
| DASH decided on a short last segment before the sound's discontinuity had come | The video's discontinuity will do | |
| A hole in a segment's first frames held up the segment before, which had a leap, and was taken for part of that | An upload whose pause is shorter than its step still counts as late. A period begins no later than the upload that stated its hole | 15 |
| After that change, a leap took the pause of the hole and leap before it | The pause passes on only to a hole in the first frames | 13 |

**Wrong guess.** The upload first counted as late whenever its pause was shorter than its step. If the one before had been late too, the two looked like a steady delay, and moved the time of day. That left 59 failures, which was more than at first.

**The price** of the first fix: renditions' lengths can add up to totals that differ by what was owed, mostly under a second for each such hole. Timestamps still put them in step after the discontinuity.

**On 60,000 fresh seeds from 700,001 on, failures fell from 47 to 18.** One of the 18 is new. Those seeds were not played before the fixes.

## A third sweep

Three of those 18 had not been traced, and four were known to be curable. A fourth cause came from the seeds from 800,001 on.

| Seeds | Cause | Fix |
|---|---|---|
| 717,723 and 744,964 | Two holes each lay in a segment's first frames, so each held up the upload before. Two late uploads in a row looked like a steady delay, which moved the time of day | A segment with pictures after a hole cannot confirm such a delay |
| 757,086 | Sound returned after a second hole, within 100 ms of the first one's discontinuity. Silence then filled the whole period, over that sound | That silence is as short as a slot can be. The next fix alone passes this seed too, but loses 0.24 s of sound |
| 819,391 | Sound that was passed over for silence took its discontinuity with it | The next segment gets it, if it has left the period's clock |
| Four, such as 730,433 | MPEG-TS states no durations, so a segment with one picture was listed as long as its hole | It gets 100 ms, if it would be over the target duration and the segment before had several pictures |

The last fix stores no frame rate, since a slot whose length could be read had several pictures. Slides among slides keep their lengths, and so does a picture under sound.
**Its price:** in a feed with no sound, a picture that really stands still for so long is taken for a hole, as it already was in a segment with more pictures.

| 60,000 seeds from | Failures before | After | Studied for the fixes |
|---|---|---|---|
| 700,001 | 18 | 11 | Yes |
| 800,001 | 23 | 21 | For one fix |
| 900,001 | 12 | 9 | No |

No seed fails that passed before. The gain is much smaller on seeds that were not studied, as what is left has many rare causes.

## What is left

- `holes-close-together`. The 32 failures from 700,001 and 800,001 on were sorted by their damage and symptoms. Those from 800,001 on were not each traced, and those from 900,001 on were not looked at.

  | Failures | Cause | Why it stays |
  |---|---|---|
  | 20 | A leap lies in one segment with a hole or another leap, or in the next | The video's uploads show how much time passed, but not in which step. Any other split gives the same bytes at the same times, and needs other clips. Separate sound can sometimes tell, and is not asked |
  | 4 | A second hole follows the last picture of a segment that has one already | It can be fixed, with a second time in the slot and in push's tag. That changes the stored format, and was not built |
  | 6 | Sound that comes late overlaps the silence before it, by up to 0.6 s | The other choice is to drop that sound |
  | 1 | Seed 845,097 has a hole and a leap in one segment, and a silence. Its lengths are out by the leap of 13 s, and DASH lacks 4 s of pictures | Not traced. It is pinned |
  | 1 | Seed 843,796 has a silence just after a hole, and its sound is 2.1 s out for one segment | Not traced |

  Padding also never takes a segment over the target duration, so two short holes leave lengths out for a few segments.
- `sound-on-another-clock` was found as seed 2005, and [has an entry of its own](parted-clocks.md).

Of 200 fresh real feeds from seed 7,000, one showed `holes-close-together`, and one [a leap inside a hole](#a-leap-inside-a-hole).
After the second sweep, one of 200 from seed 20,001 showed the former, and none had another fault. In that one, seed 20,008, a leap lay within a hole, so ffmpeg took both out of its timestamps.
All of 200 more, from seed 30,001, then passed with no known issue.
