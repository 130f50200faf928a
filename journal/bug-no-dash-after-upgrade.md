# A stream that runs through the upgrade from 0.2.0 gets no DASH (open)

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** ffmpeg sends fMP4 through the changelog's steps. `manifest.mpd` gives 404, and `rewind.m3u8` has no I-frame playlist, until the encoder restarts. HLS plays on.

**Cause.** 0.2.0 did not note an init segment's tracks, and an encoder sends that file only once.

**Fix.** None was built. The conversion cannot read the file: origins must convert to equal ledgers, and one may lack its copy. The leader would have to read it later and commit the result, and the run would then gain timestamps in mid-event.

**Test.** `UnreadInit.KeepsNoLaterSegmentFromDash`. It imitates the conversion, as the stored folders of 0.2.0 hold no real media.
