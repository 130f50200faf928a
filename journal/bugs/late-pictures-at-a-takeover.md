# A takeover did not wait for pictures that push still held

**Found by** the random packager, in `push/takeovers` 893000185 and 893000337. An independent tester (a model) then showed it on real processes: the main's uplink held one video segment for 1.5 s, and every variant listed a gap.

**Cause.** The old source's period ends where its sound has come to. Its pictures for that time were awaited only until they were 0.8 s overdue, which is also what begins the takeover.

**Fix.** They get the usual 2.5 s, if the sound had come for all of their time, and its playlist had push's comment that more follows.

| Option | Result |
|---|---|
| Wait whenever the sound has been listed | Tried. It delays every takeover from stopped video, and 39 tests failed |
| A new comment for "push holds another rendition's upload" | Tried in the random packager only, where losses fell from 5 to 2 in 8,000 broadcasts. Not built: a playlist never overtakes what was finished before it, so when the sound is sent first, push does not hold the pictures yet |
| Today's comment, however little of the time the sound covers | Not built. Where sound is cut at other times, it would delay the takeover after many plain deaths |

The random packager's push never sent that comment. It now does so while it holds another rendition's playlist, which is a part of the times at which the real one does. With that, `ladders` 71000001 no longer has a late stand-in either.

**Tests.** `LatePictures.*` and `ChangesAtOnce.ATakeoverWaitsForPicturesThatPushStillHolds`.

**Cost.** If the pictures never come, as when only the video has stopped or the link died in that upload, the backup shows up to 1.7 s later. Without `locked_encoders` that segment's time can play twice, as at any takeover. Without push the loss stays, as `late-or-gone`.

## Four fresh seeds

| Seed | Finding | Cause | Now |
|---|---|---|---|
| `push/uplink` 971000240 | Two segments got 200, and the oracle never saw them | **Nothing was lost.** They were numbers 18 and 19 of a backlog, and left a window of 12 s between two looks of the oracle's viewer, which are 5 s apart. A viewer who looks every 1, 2, 2.3, 3 or 3.9 s has no finding at all | Pinned both ways, under `reloads-too-rarely` |
| `push/uplink` 971000073 | 0.3 s of sound before an ad was lost at a switch | Sound waits for the old source's last pictures, but not if they had come and only awaited their turn in the same pass | Fixed |
| `numbered/takeovers` 971000594 | A variant listed the same pictures twice | The backup left the air and returned with that time. A variant that lagged listed its segment in the first period, where its ladder had a gap, and got a stand-in for it in the second | Fixed: pictures that a later period of their run has are listed there |
| `numbered/takeovers` 971002783 | The main's video was refused | The backup's end marker ended the event while the main's uploads were held up. That is `PlacementTwins.ABackupThatIsSilentAtAnEndMayBeDeadOrHeldUp` | Pinned under `late-or-gone` |
