# Clips lack sound after a discontinuity that the audio has first

**Found by** an independent tester (a model) of the fixes to ingest, on the real programs.

**How it shows.** Both renditions have dated segments of 2 s. The audio has its tag at 12 s, and the video at 14 s. Later clips then get the audio from 2 s before their video, and a DASH clip of one segment gets 404.
With undated audio segments of 6 s and tags 4 s apart, the audio got a gap, and was placed 4 s late.

**Cause.** Two rules took a tag for the same moment in every rendition, whatever the timestamps said. Clips are cut by the places that they gave.

- `begins_with_period` took the video's last segment before its tag for one that the others lack, as after a restart. It moved the next to the period's start.
- `start_at_tag` put an undated entry at the start of the period that another rendition had begun.

**Fix.** Both ask `runs_through_tag`. An entry stays where it is if its own clock goes on through the tag, and another rendition's clock gives it the same place.

**Test.** `Splices.OneThatTheAudioHasFirstLeavesLaterClipsTheirSound` and `Splices.ThatTimestampsRunThroughMoveNoRendition`.

**Cost.** None is known. As before, a rendition that has gone past the other's tag before its own comes adds a second discontinuity.
