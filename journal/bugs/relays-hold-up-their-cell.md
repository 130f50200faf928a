# Sound edges waited for relays whose own links were bad

**Found by:** the review of release 5c03064.

**How it showed.** With both relays' own links at a third of the bitrate, a sound edge got segments after 8 s, and the site was lowered. With only the first relay's link
narrow, that relay did not get some renditions in 24 s. Lossy relays gave 6.9 s. Two relays that were waiting for a snapshot made their whole cell stale.

**Cause.** A relay cannot tell its own narrow link from a full uplink, and always assumed the uplink. Its cell believed it, and was forbidden to go round it. It handed
its role on only once a round would take 16 s.

**Fix.** `cache::Handover`. A relay that is behind 400 ms into a round asks the candidates after it to poll the shields at which it queues. The first that meets no queue
then fetches a sample, which is too large to pass the relay's link in the time allowed. If that comes, the relay fills from this helper for 20 s, and its cell passes
it over. Only otherwise does it call its fills late. A member waits for a relay only while that keeps answering. A cache that is catching up gives no refresh.

| Option | Result |
|---|---|
| Every member fetches for itself after 2 s | Not built: on a shared link that is 30 copies at the worst moment |
| The third edge polls the shields all the time, and steps in if it meets no queue | An earlier trial. It needed two tests changed, and one mix of three bad relays took 13 s |
| Neighbours poll on request, and no sample | Cured narrow relays. But on a shared link at 60%, 9 seeds of 60 handed over, and took up to 5 s |
| **Polls, then a sample** | Below |

My wrong guess was that a full link always has a queue. A trace showed 3 to 30 ms on a saturated link, because the window does its job. Only bytes tell.
A second: I restarted a fetch whenever a relay dropped out of the chosen two. Stuttering relays drop out all the time, so members never reached their second of patience
(3.8 s). Now only a handover restarts it, since only then can two edges wait for each other.

In virtual time, six edges, two to five shields, 24 s of six renditions. "Late" is over 4 s at a sound edge. Before is 60 seeds, and after 200.

| Fault | Before: late; lowered; worst | After |
|---|---|---|
| Two relays' links carry 5 to 65% | 35; 60; 8.1 s | 0; 0; 1.5 s |
| Three | 55; 60; 20 s | 0; 0; 1.8 s |
| The first relay's, which is judged too | 60; 0; over 24 s | 0; 0; 0.9 s |
| Two relays lose 20% of their packets | 11; 59; 6.2 s | 0; 0; 3.4 s |
| Three | 10; 54; 5.4 s | 0; **6**; 3.9 s |
| A shared uplink at 60%: lowered after; the caught round | 0.91 s; 3.70 s | 0.91 s; 3.72 s |

**Left.** Three lossy relays still lower the site in 3 runs of 100. It is probably a lossy neighbour that passes the polls and fails the sample, but I did not trace it.
Nobody stalls by it. Earlier forms of the fix lowered 2 of 300 with two lossy relays, and took 4.2 s once in 300 with three, so those rates are small and not zero.

A second reader found two more cases.

- When every later candidate hung, a full uplink was reported only after the probe's timeout of 2 s, so a second round was published at full size. The timeout is now
  what the polls can take and 0.8 s, and the report comes after 1.6 s. `SharedUplink.*ThoughNoNeighbourAnswers` failed in every seed before. My first try allowed 0.2 s, which a lossy relay
  needs to send its probe again: mixes of bad relays then lowered the site in 11 of 900 seeds, against none with 2 s. Now it is 2 of 900, and one more is late by 80 ms (`MixedFaultsOfRelays.*`).
- A narrow first relay together with a lossy or starved shield lowers the site when the probe goes to that shield, which is bad for every neighbour: 50 of 200 seeds, all with two shields.
  Nobody was late. Polling only the shield that gives the sample left it at 50, and late rounds on halved shields' links went from 6 of 400 to 10, so I took that back. Accepting either of two shields
  would make a wrong handover on a full link likelier, and that stalls viewers, where this only lowers them. It is open: `ANarrowRelayAndALossyShield.LowerNobody`.

**Tests.** `Random/NodeFaults.*`, `ThreeLossyRelays.*` and `SharedUplink.*` in `src/shield/node_faults_test.cc`, and `LateFills.RelaysThatAreCatchingUp*`.

**Cost.** On a full uplink, some dozens of polls every 2 s, and now and then a sample of 0.1 s of the link. A bad relay tries again every 20 s, which delays one round by under a second.
