# A lossy relay kept its cell waiting

Found by: the simulator's sweep (`FaultStorm`), and a run of the outside check (seed 46040).

**How it showed.** Of 3,000 storms, in 6 a live edge got a segment over 2.36 s after its commit, and in 6 a site was lowered with no full link. This goes on from [the handover](node-faults-lower-a-site.md).

| Cause, as traced | Fix |
|---|---|
| The relay's questions to its neighbours cross the link that is in doubt, so a passed sample was not heard of for seconds | They are repeated until answered. A repeat joins the probe, or gets its answer |
| Between losses the rate is high, so the round never seemed too long and nobody was asked | A relay also asks once a fetch is 0.8 s old and all fills have stood still for 150 ms. That can only lead to a handover |
| A relay that had met queues and then lost every shield went on saying "congested" for 3 s | It stops after 600 ms with no contact |
| Queues at one lossy shield kept a fetch from going on to the other without budget | Only queues at two do |
| Each time that an edge lost its relay, it began its fetches anew | It keeps those that have bytes from a shield |
| A sample that a dead shield refused counted as proof of a full link | It counts as one that the shield lacks |
| The last edge of a cell has no witness, so it spoke for itself | Not while it follows a relay |

| `FaultStorm`, seeds 10000 to 12999 | Before | After |
|---|---|---|
| Over 1.8 s | 48 | 19 |
| Over 2.1 s | 17 | 3 |
| Over 2.36 s | 6 | 2 |
| Lowered | 6 | 6 |

**Tests.** `ARelayThatHasMetQueues.*` (3.6 s before) and `LateFills.ARelayHandsOverThough*`. The other five rules show only in the sweep.

**What failed.** Asking whenever a fetch is 0.8 s old made a whole cell probe a link that is narrow but keeps up. And the lowering is no rarer: other seeds fail.

**Left** (`lossy-relays`). In all six lowered storms a relay or a shield lost packets, or had just done so, and in five a probed shield or the only witness was cut, paused or flapping at that moment. So every witness did meet a bad way. The slowest late one, 3.0 s,
had the segment's first keeper losing packets while both relays were paused. Not tried, as each would delay the finding of a real full link and needs many real runs: a second inquiry before the first verdict, and a veto by an edge's own quick pieces.

Seed 1325 is of that kind, and was traced. The cell has three edges. The relay loses packets, and its only witness, which is flapping, answers its probe with 503. One refusal is then most of the witnesses, and at 30.9 s the relay finds the link shared.
At 31.1 s the other relay is cut off. The witness now hears only the late one and repeats its verdict, with no late fill of its own. So the second report, for which the governor waits, is an echo of the first.

**Cost.** A probe that takes over 130 ms is asked again at that interval, within the cell.
