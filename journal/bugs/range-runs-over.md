# A range can list segments outside it

**Found by** a second reader (a model) of the tests. The check for broadcasts whose timestamps run on through discontinuities had demanded only that nothing is missing.

**How it showed.** In 5 of 100 generated broadcasts, a range listed a segment that lay outside it both by its discontinuities and by its timestamps.

**Three were the check's own mistake.** A clip that ends at a discontinuity has no last timestamp, and the check took every segment to lie after it.
So it called right segments surplus, and overlooked any that were missing. It now takes the timestamp of the variant that ended the clip.

**Cause.** [Clips keep their sound](dash-long-audio-at-a-discontinuity.md) between the video's tag and the audio's later one. That moved the audio's beginning back, but never its end, lest listed entries be withdrawn. So the sound ran on to its tag, up to 15 s.

**Fix.** If both cuts lie between the two tags, the rendition has listed nothing until its tag comes. So there its end moves back too.
By the mended check, 6 of 1,000 other broadcasts still have a surplus, where 15 had.

**Test.** `ClipPlaylists.ThatEndWellBeforeTheirSoundsDiscontinuityNeverListTheSoundUpToIt`.

**Cost.** One more search near the beginning of each track that is cut unlike the video.

**What is left** is open, as `range-runs-over`. If the video has a discontinuity within the clip or at its end, a rendition is listed up to its own tag for that.
Mostly those entries are listed before the tag shows that timestamps run on. Holding them back would delay every range that ends near a restart, and was not tried.
Times that [agree in all tracks](../air-time.md) were expected to cure it, and did not: 6 of about 400 generated broadcasts still had a surplus.
In those that were traced, one cut goes by timestamps and the other by discontinuities, and the playlist has what lies between. The likely cure is to cut each track by its times alone, which was not built.
The check fails on any surplus, so a sweep of fresh seeds meets this.
`ClipPlaylists.EndWithTheirPictures...` and `UnevenBroadcasts.ListNothingOutsideARangeThereEither` expect the failure.
