# A stream that ran through the upgrade from 0.2.0 got no DASH

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** ffmpeg sent fMP4 through the changelog's steps. `manifest.mpd` gave 404, and `rewind.m3u8` had no I-frame playlist, until the encoder restarted. HLS played on.

**Cause.** 0.2.0 did not note an init segment's tracks, and an encoder sends that file only once.

**Fix.** An origin that has joined the others reads each such file of a live event, from its disk or a peer's. It submits the fact of that upload again, with the reading. Facts may be decided on twice, so no format changes.

**Rejected.** The conversion cannot read the file: origins must convert to equal ledgers, and one may lack its copy.

**Left.** Segments that were listed before the reading stay out of DASH, as a listed entry never changes.

**Test.** `UnreadInit.KeepsNoLaterSegmentFromDash` imitates the conversion, as the stored folders of 0.2.0 hold no real media. The tester's upgrade of a real 0.2.0 cluster now gives an MPD and an I-frame playlist. No player was tried on them.

**Cost.** One pass over the names of live events at each start of an origin. It was not measured.
