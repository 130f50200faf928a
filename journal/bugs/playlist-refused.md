# An admitted viewer's playlist can get 503

**Found by** a second reader (a model) of the manual, which promises that such a request is held.

| When | Why it is not held |
|---|---|
| Its pages [do not fit](large-pages-kill-an-edge.md), or no shield gives them, for 8 s | They may never come. 0.3.0 gave this 503 as soon as the read had failed |
| A rendition [lags behind its range](fresh-range-lacks-audio.md) for 8 s | Shaka Player gives up on a request after 10 s |
| [Too many ranges](made-up-ranges-refuse-others.md) wait to be written | Each keeps a state, and any session can make them up |
| A stale edge [already holds 32 requests](crowd-refused-by-an-old-rule.md) on that loop which its old rules refuse | Strangers could take all its connections |

**Open.** No fix was built. The last two limits each cured something worse. A longer hold in the first two is easy, but turns a 503 into a timeout, and which of those each player survives was not measured.

**Test.** `Lease.APlaylistThatLagsBehindItsRangeIsWaitedFor`, as an expected failure.
