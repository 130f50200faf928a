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
- **A clip** that began in the hole lacked the segment, which is timed before it. Now it begins a segment sooner if another track had resumed sooner, at a time within the range.
  The first try did not ask for that time. Where a second hole followed, or dates counted a leap, it gave 4 of 80 feeds pictures from long before the range.
  To take the segment without such a witness would be wrong at each hole that ends at a key frame.

**The recipe has `-dts_delta_threshold 60`.** ffmpeg takes a step of over 10 s out of its timestamps. A hole then left no discontinuity, so clips had pictures from 14 s later (seed 1012). After a silence of 13 s, the sound stayed that far behind for good (seeds 1021 and 1030).
The option had seemed useless on ten seeds, before holes were settled. It cured these three. It is no higher because ffmpeg writes a segment of one frame for each 2 s of a step.

## What is left

- `clip-beside-a-hole`: with the sound in the video's segments, with dates, in a backlog, or after a second hole, nothing shows that a segment has two times. The cure is to store the second with the slot.
- `sound-between-two-holes`: in seed 1029 the sound returns after two holes, and its first segment is placed before the second discontinuity, 3 s early. In seed 37 silence overlaps the sound that returns by 0.9 s.
  Seed 12 has two leaps in one segment. In one run of 18, on crowded cores, the lengths after them were out by 1.5 s.

These fail the long check, and have no test of their own:

- Seed 2005: a silence and a leap add up to over 60 s, so ffmpeg shifts the sound alone, and DASH stops.
- Seeds 1060, 2035 and 2074, on overloaded cores: the sound closes a hole of its own, probably as the video has not told in time. When it moves up, silence overlaps it by 2 to 4 s.
- With 70 or more feeds on four cores of a busy machine, Shaka Packager's feeds were timed 4 s late or more, and their clips were off by as much. That failed 9 of 13 such runs of the short check, and none of 5 with 42 feeds or fewer.
  The cause was not traced. It was first blamed on seed 12's two leaps, but it then hit feeds that had no damage yet.
