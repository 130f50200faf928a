# A range could list segments outside it

**Found by** a second reader (a model) of the tests. The check for broadcasts whose timestamps run on through discontinuities had demanded only that nothing is missing.

**How it showed.** In 5 of 100 generated broadcasts, a range listed a segment that lay outside it both by its discontinuities and by its timestamps.

**Three were the check's own mistake.** A clip that ends at a discontinuity has no last timestamp, and the check took every segment to lie after it.
So it called right segments surplus, and overlooked any that were missing. It now takes the timestamp of the variant that ended the clip.

**Cause.** [Clips keep their sound](dash-long-audio-at-a-discontinuity.md) between the video's tag and the audio's later one. That moved the audio's beginning back, but never its end, lest listed entries be withdrawn. So the sound ran on to its tag, up to 15 s.

**Fix.** If both cuts lie between the two tags, the rendition has listed nothing until its tag comes. So there its end moves back too.
By the mended check, 6 of 1,000 other broadcasts still have a surplus, where 15 had.

**Test.** `ClipPlaylists.ThatEndWellBeforeTheirSoundsDiscontinuityNeverListTheSoundUpToIt`.

**Cost.** One more search near the beginning of each track that is cut unlike the video.

**Times that [agree in all tracks](../air-time.md)** were expected to cure the rest, and did not. On seeds 10,001 to 12,000, 13 broadcasts had a surplus with them, and 7 with entries that state no times.
Only one seed was among both, so the two rates, 0.65% and 0.35%, may differ by chance.

**A second fix.** A rendition whose tag came later than the video's was listed up to that tag. It was thought that only its tag could show that time runs on, but the video's own tags show that at once.
So such a rendition now ends by run time, across any number of tags, and one whose tags come early begins by it. On the same seeds that leaves 1 of the 13, and 6 of the 7.
It was meant to replace the first fix. Without that, 7 and 32 failed, so both stay.

**The rest** showed in about one broadcast in 2,000, and went with [the new rule for a range's end](growing-range-shrinks.md), which replaces both fixes. It had two causes.

- **The furthest cut by discontinuity sequence was not the furthest by run time** (seeds 66, 28,484 and 34,323). A variant whose tag came late had already listed more, so renditions ended seconds apart, and the clip stated too early an end.
  Now the end has the highest sequence and the latest run time of all cuts, and every rendition is listed up to it.
- **Only a track's own slots could show that its time runs on** (seeds 20,515 and 40,376). At its oldest slot they cannot, so it began too early. Now the other tracks tell of the time before that.
  If it joined there, only slots that came before its first count, so the answer never changes.

**Test.** `UnevenBroadcasts.ListNothingOutsideARangeThereEither`. The check itself is unchanged.

**A sweep** of 51,200 fresh broadcasts from seed 300,000, three in four with timestamps that run on, had one finding, and that is the check's own. In seed 330,897, without stated times, it takes the clip's end from a tag that lies before the clip's beginning.
A second reader (a model) confirmed that. The clip runs from 56.36 s to 63.36 s, and the segment that was called surplus begins at 56.36 s. The check had put the end at 52.59 s, where another variant had the tag.
It now prefers a tag whose segment reaches into the clip, and demands the same as before.
In that clip three renditions whose tags came 10 s or more before the first variant's list nothing. The check cannot see that, as it passes over slots on which tags and timestamps disagree. [That has been traced](clip-between-discontinuities.md).
