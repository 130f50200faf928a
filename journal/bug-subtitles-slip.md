# Late subtitles can overlap their last gap

**Found by** `simulate_ingest`, in `rare_cues` 82000933. It is still open.

**Cause.** Subtitles were 30 s late, and got gaps of their usual length beside uneven video. The first to be listed again began 0.19 s before the last gap's end.

**Not done.** Allowing less overlap would leave that segment out, and its cues with it. Cues carry their own times, so that would be the worse fault.

**Test.** `BroadcastsThatGoWrong.InASweepOfFreshSeeds`, as an expected failure.
