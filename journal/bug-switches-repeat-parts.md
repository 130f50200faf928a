# Low-latency switches repeat what parts have shown (open)

**Found by** an independent tester (a model) of the fixes to ingest, on the real programs.

**How it shows.** Two encoders that are not locked cut segments of 2 s, one second apart. After seven switches, 60 s are listed in 50.3 s. One switch repeats up to 2.5 s, where the manual allows a segment plus the encoders' lag.
That was the worst of 18 timings in virtual time. The others listed up to 6 s too much.

**Cause,** from reading the code. `continuation` in `src/ingest/walker/sources.cc` chooses the new source's first segment by the old one's last whole segment. The parts that were listed since then stay, as a torn segment, and no later switch makes up for them.

**Fix.** None was tried. With `locked_encoders` a switch waits for the open segment.

**Test.** `Parts.AddNoTimeOverManySwitches`, as an expected failure.
