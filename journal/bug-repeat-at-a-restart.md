# A rendition lists its last segment twice at a restart

Found by: the second recorder, seed 46046. **Open.**

**How it shows.** At one number a rendition had its run's first segment, beside the others' second. It was first read as two renditions that were one number apart, but the record's URLs show those two in step.

**Cause.** The third rendition's only playlist came 4 s late, so it got no stand-in for the run's last segment, but a gap. A gap just before a discontinuity is [shown as the last segment again](players.md#gaps).
That lists one moment twice, and explains all four of the recorder's findings.

**Tried.** The repeat was made for Chromium, which has had [playlists of its own](bug-chromium-out-of-step.md) since format 4. So all others were given the gap, as in the middle of a run.
In the one run of `players.test.mjs`, both Shaka Players on fMP4 then stopped with error 1011 at a gap in the pictures. The other players went on. There was no control run, and that step has since failed once without the change, on an overloaded machine. A player that stops is worse than 2 s that are played twice, so that was undone.

Nothing in Shaka Player's requests tells it from hls.js. Players outside web pages could be given the gap, at the cost of one more text of each playlist. They would skip 2 s where they now repeat them.

**Test.** `ShortAtARestart.NoSegmentIsListedTwice`, which is expected to fail.
