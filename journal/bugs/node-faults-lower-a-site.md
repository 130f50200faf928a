# Faults of relays and shields lowered a site

**Found by:** the check from outside.

**How it showed.** With one fault after another and no full link, a site was lowered in 8 of 46 real runs, and after a further fix in 3 of 18.

**Cause.** Two earlier fixes ([the handover](relays-hold-up-their-cell.md), [the backlog after a cut](backlog-after-a-cut-lowers.md)) kept one rule: a relay
that was behind blamed the uplink *unless* a neighbour proved a better way. That proof takes four messages over the relay's own link, which is the bad one. So lost
answers, one bad neighbour, one bad shield in the probe, or having nobody behind it all came out as "full". The cell then repeated the word, and filled the governor's quorum.

**Fix.** The burden of proof is turned round. A relay calls its fills late only when all of this holds:

| It needs | Which rules out |
|---|---|
| More than half of the neighbours that polled it in the last 2 s have tried and failed, or two that took samples have | Lost answers, and a bad neighbour |
| They failed at two shields. One that lacks the sample [proves nothing](lacking-sample-lowers-a-site.md) | One bad shield |
| Bytes are coming, slowly | Shields that are only silent |
| No relay ahead of it reports a clear way | A stand-in with a bad link |

Otherwise it asks again. The echo stays, since the word that is repeated now has its witnesses, and a large site's quorum needs it. An edge that nobody polls still speaks for
itself, and counts once. A relay whose helper is late takes its role back, and does not repeat that word.

| Option | Why not |
|---|---|
| No echo: each edge reports only what it has measured | Two bad edges still make a quorum, and only 8 of a cell's 36 edges probe |
| Demand a standing queue, as CoDel does | A link that drops and does not queue has none, and would never be found full |
| A sound edge sends the governor a veto | One free cell would hide the full link of the others |

**What failed on the way.** Accepting either of two shields made wrong handovers on real halved shields' links, in 5 of 27 runs, with up to 659 stalls: a shaped link that has rested passes
a burst. Sampling only where the relay was itself waiting did not cure that. The sample is now taken four times in a row. Demanding that the fetch had *asked* two shields
missed full links once the hedge budget was spent, so the next in its route is probed too. The second relay now believes a first that is late, which also cured twelve halved shields in virtual time.

**Test.** `FaultStorm.*` plays the real check's faults in virtual time: its kinds, lengths and lanes, with two to eight edges. No earlier test had a shield's fault beside an edge's, or one
directly after another. Three tests that were expected to fail now pass.

| Lowered | Before | After |
|---|---|---|
| `FaultStorm`, seeds 10000 to 11999, 40 s each | 199 | 3 |
| Real processes, faults of shields and edges, 24 seeds of 80 s | 5, one of them by a stuttering edge's processor | 0, on an earlier form of the fix |

**Left.** A lossy relay whose running neighbours are mostly faulty too, mainly in cells of two to four: `lossy-relays`. Each of them does meet a bad way, and a shared link that drops packets looks the same.

**Cost.** If half of a cell's first eight edges stop just as its link fills, the site is lowered up to 2 s later. Up to two more samples may be taken, each 0.1 s of the link.
