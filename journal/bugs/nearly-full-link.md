# A nearly full link drained its viewers' buffers, and nobody was lowered

**Found by:** an independent tester (a model), who traced the stalls that [an earlier fix](sound-counts-as-a-viewer.md) had left.

**How it showed.** One of two full edges with a `link_rate` was killed, which left 92 viewers on a link with 94 places. A few stalled within 30 s. Within 80 s, 43 to 45 had stalled, in 3 of 4 runs, and one of those had a single loop.

**Cause.** The pace is at most 95% of a declared rate, but an edge counted as short only once its viewers needed more than all of it. Between the two, segments waited ever longer and the edge asked for no relief.
Each of a site's two edges admits up to half of its link, so the loss of one leads just there.

**A wrong guess** was that each loop orders only its own segments by need. In a simulation with 8 loops that cost about a second of the least buffer, and so stalls began sooner. But one loop stalled too.

**Fix.** An edge judges whether it is short by what its pace allows. In 3 of 3 runs, two of them with 8 loops, the site was lowered about 10 s after the kill, and nobody stalled in 80 s.

**Test.** `NobodyStalls.WhenOneOfOnlyTwoSuchEdgesIsLost`. In its first seed, 62 of 124 stalled before.

**Cost.** While segments queue on a link with a declared rate, the site is lowered from 95% of that rate and not from 100%, and viewers are moved to other edges from 90% and not from 95%.
