# Push's mending made faults of its own, and missed holes

**Found by** two independent testers (models), who compared what viewers got with the source, frame by frame. [Holes](../holes.md) has the design.

## B-frames

**Shows.** After a hole of 9 s in x264's input, a key frame stood 9 s after the pictures that depend on it. hls.js froze for 18 s, to the end of the feed.

**Cause.** An encoder that reorders by two pictures reaches a hole two samples later in its decode times than in its presentation times. Push shortened the long duration, and left the composition offsets, which hold the hole too.

**Fix.** A hole is now a stretch of time, and not a property of a sample. Every decode time and every presentation time is moved by the holes that lie before it. That covers three cases:

| The hole lies | It shows as | Push |
|---|---|---|
| Within the segment | A long duration, and large offsets before it | Closes both |
| Before the last two pictures | Large offsets alone, as the long duration is in the next segment | Closes the step in the presentation times, if no reordering could explain it |
| Before the first picture | A long first or second duration, with every picture beyond it | Moves only the decode times |

In the last case Shaka Packager's `EXTINF` counts a hole that is already over. Push says that the whole segment follows it, and the origins then expect no second step.
Packets that are lost after the encoder move both times alike, so their offsets stay as they are.

**Test.** `Mending.KeepsReorderedPicturesInOrderWhereverTheHoleLies` tries 53 places. On real processes hls.js then froze for 1.5 s (one run).
Ten more feeds had a hole at five places around a key frame, under Shaka Packager and under ffmpeg. Each got one discontinuity and no gap, and HLS had every frame, in step.

## A still picture

**Shows.** Under Shaka Packager no picture came for 2.6 s while the sound played on. The next pictures were shown 2.6 s before their sound.

**Cause.** Push asked whether it had *already* had sound for that time. Shaka Packager cuts sound at other times, so that segment came a moment later.

**Fix.** Push holds the video's playlist until the sound shows either that it has played on or that it has a hole too, or until its next segment is 1 s overdue.

- The origins make the same decision, so the sound gets a lead of 100 ms.
- The wait counts in `Tidewave-Age`. Otherwise a leap, which takes no time, would be dated as a pause.
- Once one variant is mended, the others are too.

| Option | Result |
|---|---|
| Wait until the sound proves a hole | Not built. After a hole the proof comes with the sound's next whole segment, and never if the sound has stopped |
| No wait if the sound is overdue by its timestamps | Not built. ffmpeg cuts both when a key frame comes, so its sound is always overdue then, and may come a moment later |

**Test.** `PushWithSound.LeavesAStillPictureWhoseSoundComesAfterIt`. `MendsAHoleOnceItsSoundIsOverdue` and `DoesNotTakeItsWaitForSoundForAPauseOfTheInput` guard the wait.

**Cost.** The segment with a hole is up to 1 s later, and after a short hole up to a segment of sound more. Push knows only of sound in fMP4. Sound that lags its pictures by over 1 s can still be missed.

## A long sample alone in its chunk

**Cause.** The usual duration was the median of those samples that state their own. ffmpeg's other chunks state one for all, so the long sample was its own median. **Fix.** Every sample counts.

**Test.** `Mending.ClosesAHoleInASampleThatIsAloneInItsChunk`.

## An encoder that a script has restarted

**Cause.** Push kept the first start's sound, which had played at the same timestamps, so every hole passed for a still picture. **Fix.** Each run begins with no memory.

**Test.** `PushWithSound.ForgetsTheSoundOfAnEncoderThatAScriptHasRestarted`.
