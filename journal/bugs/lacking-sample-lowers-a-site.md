# A narrow relay beside a lossy shield could lower a site

**Found by:** CI. `ANarrowRelayAndALossyShield.LowerNobody` failed on seed 8 after a change that only shifted its timing. Of 500 seeds, 5 failed without that change and 4 with it, so the bug was older.

**Cause.** A relay that falls behind asks its neighbours to fetch a sample of the segment under way. The sound shield lacked that segment, as it was still waiting for the lossy one, its keeper. A lack counted as a full link
from the second inquiry on, which came 0.25 s after the first. All four traced seeds went this way.

| Rule | Lowered, of 1,000 seeds |
|---|---|
| As it was | 8 |
| The second inquiry samples a segment of an earlier round | 68. Not traced: probably shields that are not its keepers lack that one too |
| A lack counts after 0.8 s | 1 |
| **A lack never counts** | 1 |

**Fix.** The last, which is the simplest. A full link shows in the neighbours' polls, or in a sample that is slow.

**Test.** That one. The seed that is left is 802, and was not traced: see `lossy-relays`.

**Cost.** A full link that lets polls through is found only once a shield has the sample.
