# Low-latency switches repeat what parts have shown (open)

**Found by** an independent tester (a model) of the fixes to ingest, on the real programs.

**How it shows.** Two encoders that are not locked cut segments of 2 s, one second apart. After seven switches, 60 s are listed in 50.3 s. One switch repeats up to 2.5 s, where the manual allows a segment plus the encoders' lag.
That was the worst of 18 timings in virtual time. The others listed up to 6 s too much.

**Cause,** from reading the code. `continuation` in `src/ingest/walker/sources.cc` chooses the new source's first segment by the old one's last whole segment. The parts that were listed since then stay, as a torn segment, and no later switch makes up for them.

**Fix, in part.** The new source's first segment must end after the listed parts do. So one switch repeats less than a segment, as the manual says. Switches still repeat more than they skip.

| The new source's first segment | Most time added by seven switches | Timings of 18 that add over 2 s |
|---|---|---|
| Has its middle after the last whole segment, as before | 7.4 s | 9 |
| Also ends after the parts, as now | 5.0 s | 8 |
| Has its middle after the parts | 3.7 s | 1 |

**What failed.** The last rule still misses the aim where the cuts are exactly half a segment apart, as jitter then rounds each switch either way. It also changes when a switch tears a segment, which fails `Parts.ThatASwitchTearsGetTheirEncoderNoRefusal`.
A whole fix would carry each switch's surplus on to the next.

**Test.** `Parts.MakeASwitchRepeatNoMoreThanASegment`. `Parts.AddNoTimeOverManySwitches` is an expected failure.

**Cost.** Such a switch comes one segment later. The longest pause in the listing stayed the same in all 18 timings.

**The test's 5 s are not the worst.** On one commit that changed only caches and the upload queue, the same switches added 7.7 s, and a few commits later 5.0 s again. The likely cause is the case of encoders that cut exactly half a segment apart: the network's random delays then decide whether a switch skips or repeats. That has not been traced.
