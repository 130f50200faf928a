# DASH left out seconds between the video's discontinuity and the audio's

**Found** by an independent tester (a model) of the clients. With audio segments of 6 s, up to 8 s were missing, and clips there got 404 or began without sound.

**Cause.** [An earlier fix](bug-dash-clear-lead.md) took an audio segment from beyond the tag for one interval only.

**Fix.** The segment stays in reach for as long as it lasts. If no segment from the video's side of the tag has that time, it counts if both its timestamps and its date agree with the video's.
Where the timestamps begin again, a period cannot hold both, and the time is still left out.

**Test.** `Mpd.LongAudioSegmentsCostNoTimeBetweenUnequalDiscontinuities`. The tester left no script, so this was not rerun on the real programs.

**What is left** is `clip-between-discontinuities`. The fix was expected to mend clips too, but 6 of 28 in `Mpd.ClipsBetweenUnequalDiscontinuitiesAreWhole` are still short or mute.
`ClipFinder` orders slots by discontinuity sequence, so such a clip never holds the audio segment. HLS shares that choice, and its players align renditions by that sequence, so a change needs trials with them.
