# Silence was too long, or missing at the start of an ad

**Found by** an independent tester (a model), on real processes.

**How it showed.** 2.8 s of lost sound became one entry of 2.816 s, under a target duration of 2. And DASH dropped an ad's first pictures if the packager marked its first sound as a gap.

**Cause.** A filler could have 1.5 times the usual length. A marked gap was listed at once, when no track had shown the new period's timestamps, so it could not be silence.

**Fix.** A filler that would round to more than the target duration is split. A marked gap that could be silence waits for another track's timestamps.

**Test.** `LostSound.*`.

**Cost.** Such a gap waits up to 2.5 s, while the pictures of its time have not come either.
