# A clip that began at a segment's date froze hls.js

**Found** by an independent tester (a model) of playback. Its audio began a segment before its video, being cut 16 ms later.

**Cause.** Each track's bounds were chosen alone, by its own times.

**Fix.** The variants choose the cuts, and the other tracks follow by media time, overlooking 100 ms. [The design](../ranges.md).

**Test.** `Clips.BeginTheirSoundWithTheirPictures`.
