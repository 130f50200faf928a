# Clips lack sound after a discontinuity that the audio has first (open)

**Found by** an independent tester (a model) of the fixes to ingest, on the real programs.

**How it shows.** Both renditions have dated segments of 2 s. The audio has its tag at 12 s, and the video at 14 s. Later clips then get the audio from 2 s before their video, and a DASH clip of one segment gets 404.
In virtual time, audio segments of 3 s showed it too, and those of 4 or 6 s did not.

**Cause,** from reading the code. `begins_with_period` in `src/ingest/walker/tracks.cc` takes the video's last segment before its tag for one that the others lack. It moves the next to the period's start, whatever its timestamps say, and clips are cut by those places.

**Fix.** None was tried.

**Test.** `Splices.OneThatTheAudioHasFirstLeavesLaterClipsTheirSound`, as an expected failure.

**Without a test.** The tester saw clips lack sound with undated audio segments of 6 s too. Our attempt to reproduce that failed: the ingest rig gave no undated clips at all, even where the tags agreed. Its cause may be another.
