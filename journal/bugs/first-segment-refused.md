# A run's first subtitle or audio segment was refused

**Found by:** the review of release 5c03064.

**How it showed.** After a restart the first subtitles of 10 s got 409, and gaps stood in their place. So did audio whose segments had become longer.

**Cause.** A rendition with no playlist in the new run was overdue after the last run's longest segment. And any last segment was taken to fit any row, so one
that was both first and last stayed in the video's family.

**Fix.** A run's first playlist of a rendition is awaited for 10 s, or an earlier run's target duration. Later segments are awaited as long as the packager's
own target duration, up to 10 s. A last segment fits a row only if it is no longer.

**Test.** `Alignment.ARunsFirstSubtitlesAreAwaitedHoweverShortTheLastRunsWere` and `Alignment.ARestartMayMakeItsAudioSegmentsLonger`. It failed without the fix.

**Cost.** If a restart drops an audio or subtitle rendition, its playlist pauses once for 12.5 s before gaps begin. A first segment of over 12.5 s, after a run
with shorter ones, is still refused.
