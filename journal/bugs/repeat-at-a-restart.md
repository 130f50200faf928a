# A rendition lists its last segment twice at a restart

Found by: the second recorder, seed 46046. Fixed in 0.3.0.

**How it shows.** At one number a rendition had its run's first segment, beside the others' second. It was first read as two renditions that were one number apart, but the record's URLs show those two in step.

**Cause.** The third rendition's only playlist came 4 s late, so it got no stand-in for the run's last segment, but a gap. A gap just before a discontinuity is [shown as the last segment again](../players.md#gaps).
That lists one moment twice, and explains all four of the recorder's findings.

**Tried.** The repeat was made for Chromium, which has had [playlists of its own](chromium-out-of-step.md) since format 4. So all others were given the gap, as in the middle of a run.
In the one run of `players.test.mjs`, both Shaka Players on fMP4 then stopped with error 1011 at a gap in the pictures. The other players went on. There was no control run, and that step has since failed once without the change, on an overloaded machine. A player that stops is worse than 2 s that are played twice, so that was undone.

**Tried again, with controls.** Real players watched ffmpeg restart with its pictures or its sound one segment short, with the repeat and with the gap, on fMP4 and MPEG-TS with an audio group.

| Player | With the repeat | With the gap |
|---|---|---|
| Shaka Player, in three settings | Went on after all 13 restarts | The same |
| hls.js | Went on after all 13 | The same, but twice ended up under 3.5 s from the encoder, and never under 5 s with the repeat |
| ffmpeg | Went on after all 13 | The same |
| GStreamer's `playbin3` and `playbin` | Went on in 17 of 17 | Frozen or aborted in 13 of 17 |

GStreamer's figures leave out fMP4 whose timestamps begin again, where it freezes either way, and most runs had two restarts, so one freeze can count twice. So Shaka Player's failure did not come back, and has no known cause. But GStreamer needs the repeat as much as Chromium does.

**Fix.** All players get the gap but those two, whose sessions have a flag in their token. The price is that hls.js may spend 2 s of its buffer there, and that an untested player may stop as GStreamer does.

**Open,** as `repeat-for-a-gap`: those two still play a segment twice, since the gap freezes the one and puts the other out of step.

**Tests.** `ShortAtARestart.*`, and `Starting.GStreamerAloneGetsTheLastSegmentAgainForAGapAtARestart`.
