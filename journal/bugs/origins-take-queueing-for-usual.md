# Origins that caught up delayed the channel with priority again

**Found by:** `StarvedOrigins`, whose first seed failed after [an unrelated fix](equal-masters-queue.md). Without that fix 10 of 24 seeds failed, and with it 3: the test's own three had been lucky.

**How it showed.** Some 8 s after a shortage of processor time had ended, the match waited 2.3 s for a publish.

**Cause.** [The fix for uneven syncs](uneven-syncs.md) lets slow steps count as usual unless the loop is awake for four fifths of a quarter second. Origins that work off a backlog take turns, so none was.
The usual commit time rose from 1 to 222 ms, which widened the upload window, which lengthened the commits.

**Fix.** Such origins work in bursts. A loop is busy if it was nearly always awake between two heartbeats, twice within a second. None of 72 seeds fails.

**What failed.** A second rule beside the first, for stretches of over 100 ms, left 1 of 24. A lower share was only reasoned about: origins with an even load of one half would again fall behind on uneven disks.

**Test.** `StarvedOrigins` has four more seeds, each of which had failed.
