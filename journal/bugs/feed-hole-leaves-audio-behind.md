# After a hole in the feed, the audio was gaps for good

**Found by** an independent tester (a model) of ingest: Shaka Packager's UDP input was lost for 40 s, and from 30 s after its return every audio segment got 409.

**Cause.** That packager puts the hole into one video segment's length, and only into the audio's timestamps. If the audio came first, its leap passed for a jump of the clock, and was never looked at again.

**Fix.** A feed whose timestamps have leapt moves up once both they and its arrival put it beside another feed's later segment.

**Tried.** Doing so for every feed listed a needless gap in `reused_names/storm` 52, where a restart had repeated the timestamps. So the feed now remembers that it has leapt.

**Test.** `Outages.AudioThatReturnsFirst*`.

**Cost.** One stored flag for each feed. The audio that came before the long video segment stays in front of the gaps.

**Since then,** [holes are settled at ingest](../holes.md). The flag is gone, and no audio stands in front of its gaps.
