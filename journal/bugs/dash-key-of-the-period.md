# A period names the wrong key for its first audio segment

**Found** by an independent tester (a model) of players. It is open. Shaka Packager rotated keys, and cut audio 0.4 s after video. Both players played all the same.

**Cause.** A period begins where the video's key changes, and its audio then has two keys. An adaptation set can name only one `default_KID`.

| Option, all reasoned | Why not |
|---|---|
| Name the first segment's key | It is wrong for all the others |
| Begin another period where the audio's key changes | That is within a video segment. Browsers drop frames up to the next key frame, here 1.6 s at each rotation |
| Leave the old segment out | 0.4 s of sound is lost, and players skip |
| Name both, in one `default_KID` or in two elements | By its source, Shaka Player 5.3.8 refuses the whole MPD, with `DASH_MULTIPLE_KEY_IDS_NOT_SUPPORTED` or `DASH_CONFLICTING_KEY_IDS` |
| Name no key | ClearKey players need it, and nearly every period would lack it |

So an exact name costs picture or sound. An encoder that cuts both alike avoids it.

**Test.** `Mpd.APeriodNamesTheKeyOfItsFirstAudioSegment`, which is expected to fail.
