# In a ring of names, a late segment got the last turn's bytes

**Found by:** a tester of packagers and players, and a tester of the core.

**How it showed.** A playlist overtook its segment, or the upload was lost. It got 200, and viewers got what the name had held a turn before: always for WebVTT, and for
any format while a discontinuity was in the playlist. Otherwise the reply was held for 2.5 s and was then 409, so a packager that waited for it lost the segment.

**Cause.** Any WebVTT name that came again was taken for one shared empty file, and any name after a discontinuity for a slate. The reply took any name that had been
published before for one that is listed twice.

**Fix.** Old bytes are used only within a [replay](ad-played-again.md), or for subtitles that one playlist lists twice, which no ring does. No replay begins at a name
that comes round behind the same name as last time, if that has new bytes. All else waits for its upload with 202.

**Test.** `FileNames.InARingASegmentIsNeverTheLastTurns`, which failed without the fix. `ASlateMayComeWithEachTurnOfARing` and `OneFileMayStandForAllEmptySubtitles` guard the other side.

**Cost.** A shared empty file that no playlist has yet listed twice is awaited for 2.5 s, and then becomes a gap, which is empty too.

**A second fix.** A tester of the fixes to ingest came back from an ad with a gap, and the next segment got the last turn's bytes. So did a late one at that discontinuity, as the ad
hid the ring. A name that has come round with new bytes now begins no replay, nor does any in a known ring that has not stood at a discontinuity. The entry after a gap is judged alike.
And the first fix had refused a shared empty file that was replaced, which it no longer does. `ARingThatComesBackFromAnAdIsNoReplay` and `TheFileForEmptySubtitlesMayBeReplaced` failed before.

**A third fix.** A name's first replay, at a discontinuity, waits 0.5 s for an upload, once for all renditions. `ARingMayFirstCloseAtADiscontinuityWithAPlaylistThatOvertakes*` failed before.
It costs those 0.5 s at each ad's second showing. No wait mends a segment that is lost, or that is sent only after its playlist's reply, and a 202 would be untrue for a real replay.
In an unnamed run, a discontinuity that is late begins a new run, which does not wait.

**What is left.** The late segment is the first at a discontinuity, or behind gaps there, and its name has had one content so far. And either no name has yet come round with new bytes, or this one has stood
at a discontinuity before. Up to then a packager that plays an old segment again sends the same requests, and the manual says that such a name repeats its bytes.
