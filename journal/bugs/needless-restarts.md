# Push restarted encoders that a restart could not help

**Found by:** an independent tester (a model) that reviewed [the restart for parted clocks](../parted-clocks.md#push-restarts-its-encoder), before its release.

| How it showed | Cause | Fix |
|---|---|---|
| `ffmpeg -re -i FILE` on a file that lacks 22 s of sound or pictures was restarted at that hole each time. Its beginning went on air again and again, with ffmpeg 5.1 and 9 | A restart cures a live feed, but plays a file again | Push leaves an encoder alone whose clocks part within 5 s of the timestamp for which it was last restarted |
| A sound feed that went over to one slide every 8 s was restarted | A segment does not show how long its last picture stays. And on a live input ffmpeg holds frames back, which then makes the pictures seconds late | Pictures last as long as their playlist says, and sound is not compared with those that have under one frame a second |

**What went wrong.** The playlist's length alone cured slides from a file, and not those that came by UDP.

**Tests.** `SoundLag.IsNoneWhileSlidesComeSecondsApartAndTheEncoderHoldsSomeBack`, and "an encoder that plays the same fault again is restarted only once" in `push.test.mjs`.

**Cost.** Clocks that part during slides are found only when moving pictures return. A live feed whose clocks part twice at the same time after a start is restarted only the first time.

## What is left

A file is still played again once, as push cannot tell it from a live feed before that. It then runs to its end with its clocks apart.
