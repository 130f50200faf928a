# DASH newcomers got 404 after long silence

**Found by** an independent tester (a model), on real processes.

**How it showed.** After 2.5 minutes without sound, `manifest.mpd` gave 404, and so did a clip that lay within lost sound.

**Cause.** The check whether a channel can be DASH passed over silence as over any gap, and found no segment.

**Fix.** It counts silence as a segment, as the MPD does.

**Test.** `Mpd.IsOfferedThoughAllItsSoundIsSilence`.

**Cost.** None.
