# Sound and pictures whose clocks have parted

## The problem

ffmpeg takes any step of over `-dts_delta_threshold` out of the timestamps of the stream that has it. If only one stream has so long a step, the two are on different clocks until ffmpeg restarts.
No threshold avoids that, and a high one floods players with segments of one frame after a leap. The check of damaged feeds met it as seed 2005. Tests in virtual time then showed three shapes:

| What ffmpeg closes | What viewers got |
|---|---|
| A silence | Silence, but 30 s late. Each useless segment that came made the sequencer wait for the next |
| A silence and a leap that add up, while the pictures keep the leap | Sound with timestamps of the time before the leap, in the period after it. DASH stopped |
| A hole in the pictures alone | **No pictures,** as each segment came for a time that already had a gap. This was not known before |

## The design

The pictures go on, and the sound becomes silence (`sequencer/parted_clocks.cc`). Nothing new is stored.

- **After a hole, sound goes where the pictures' clock puts it.** That is far in the past, so it is passed like any late segment. Sound that was only held up catches up, and is then in step.
- **Silence does not wait for a feed that is over 30 s behind,** unless its sender says that it has a backlog.
- **Pictures resume at the live edge,** after a discontinuity, once they have come for 10 s at no more than real time, and all variants have given that time up. A backlog comes faster, and keeps its clock.
  The sound is then ahead of them. It is put in the past too, or it would be heard a minute late.
- **Silence takes the pictures' timestamps,** if a segment of the other clock got in before every variant had come.
- **`status` says to restart the encoder.**

`Holes.ThatThePackagerCloses…` play 6 cases for the sound, and 9 for two variants' pictures. Silence is at most two segments behind the pictures, as at any loss.
With ffmpeg 5.1 under push, four feeds lacked 65 s of sound or of pictures, with dates and without. In one run each, the check of damaged feeds found no fault. Pictures resumed 12 s after they had returned.

The price: pictures that a direct sender holds up for over 30 s, and that then stay so late for 10 s, are taken to have parted. They then play with silence, where before they were lost until they caught up.

## Why the sound cannot be kept

To keep it, push would have to shift its timestamps by the step that ffmpeg took out. That step is in no segment and no playlist: a feed that lacked 61 s gives the same files as one that lacked 62 s.
Only the times of the uploads differ. ffmpeg holds streams back to interleave them, by up to the recipes' 0.5 s, and by other amounts once they have parted. So the estimate can be out by several times what viewers notice on lips.
Sound that is out of step is a wrong answer, and silence with a warning is not.

A stream that is under 30 s behind cannot even be told from one whose encoder is slow, which must be listed. The recipes' threshold of 60 s keeps every closed step above that.

**A second reader (a model) found that this holds only for what is uploaded.** With ffmpeg 5.1, silent sound that lacked 61 s and 62 s gave the same segments, but for the film's last. Two ways round it remain, and neither was built:

- **ffmpeg logs the exact step,** at its debug level: `timestamp discontinuity for stream #0:1 (id=257, type=audio): 61013333`. Push would have to parse one program's log, which has that line for most packets from then on.
- **`-copyts` keeps the hole,** so the clocks never part. But it keeps every leap too. After one of an hour, 20 s of sound came as over 800 segments.

## Push restarts its encoder

0.5.0 left that out, as it costs pictures and drops the contribution link. But the other choice is silence for the rest of the match, and push already runs a command again when it fails.
So it now compares each sound's timestamps with the pictures', less the times at which they came (`push/sound_lag.cc`). It restarts the encoder if all of these hold:

| Condition | What it spares |
|---|---|
| The two were in step in this run | Renditions that always had different clocks, which would restart for ever |
| They parted by over 5 s between two segments | An encoder that is too slow, and falls behind bit by bit |
| They have stayed over 5 s and a segment apart for 10 s, within 2 s of one distance | A stream that was held up, and catches up |

The tests are `SoundLag.*`, and one of `push.test.mjs`. Push cannot read segments under `AES-128`. A sender that does not reconnect leaves the channel dark, where it was silent.
