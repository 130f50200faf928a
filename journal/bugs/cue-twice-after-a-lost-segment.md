# One lost segment gave DASH an ad cue twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** The sound's file at the start of an ad was lost. The MPD began the break at seconds 12 and 14, under two ids, and the sound's playlist had the cue a segment late.

**Cause.** A filler left its entry's markers to the next segment, and an MPD takes any rendition's markers for those of that time.

**Fix.** From level 3 on, silence has its entry's markers. A gap still leaves them to the next segment, as a variant whose playlists have stopped gets them from there with its stand-in. So the MPD also passes over a marker that a level rendition has had where this one had none, in the slot before or in the fillers before.

Remembering which cues an MPD has written would not do, as the second would show once the first had left the window.

**Test.** `LostSound.LeavesItsCueAtItsTime` and `MpdCues.ThatOneRenditionListsLateCountOnce`.

**Cost.** None.
