# An origin takes a lossy link for a full one

**Found by** an independent tester (a model) of [the fix that lets repair and rewinds yield](bug-background-fills-origins-links.md), which caused it.

**How it showed.** With 1% loss and Reno, on idle links, repair made 51 copies in 45 s, where 0.3.0 made 312 in 35. Of 24 rewinding viewers there were 76 stalls, against 4.

**Cause.** A connection that cannot reach 32 Mbit/s makes every slice late. The windows fall to zero, and all receivers share one slice.

**Open.** No cure has been tried. We kept the fix, as the old bug stalled live viewers, and the package sets BBR. The sender could ask whether more slices at once make each slower, in place of a fixed pace.

**Test.** `OriginsLink.AWideOneIsUsedThoughLossSlowsEachConnection`.
