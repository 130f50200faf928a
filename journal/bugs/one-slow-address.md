# One machine's slow link lowered everybody else

**Found by** an independent tester (a model) of the rule for [tiny edges](too-few-to-be-lowered.md).

**How it showed.** On three idle edges, one machine had two sessions each beside five sound viewers, and its own link narrowed. All five were lowered, which 0.3.0 withstood. With nine sessions each it lowered 90 viewers, in 0.3.0 too.

**Cause.** Every sign of a full link counted sessions. Sessions at one address share that address's link, so they are one witness.

**Fix.** Each delivery carries its subscriber. `SlowSubscriber` takes the address with the most late deliveries, and sets it apart if it has at most half of the audience, and over a quarter of its sessions are late, and four times the others' share.
Its lateness, loss and backlog are then not laid to the edge's link. On a tiny edge an address counts once while another has no late session.

| 600 simulated runs | Before | After |
|---|---|---|
| 15 sessions beside 30 viewers an edge: lowered | 561 | 5 |
| The same: sound viewers stalled | 153 | 0 |
| 4 beside 2: lowered | 412 | 0 |
| A halved link, with 30 to 100% of the viewers behind one NAT: somebody stalled | 1 | 1 |

On the real programs, both of the tester's cases lowered nobody, in two runs each of the first form below.

**What failed.** One vote for each address was not built: a crowd behind a NAT, or a load test from four addresses, would then never have the 20 votes that an alarm needs.
The first form wanted over half of the address's sessions late since its first late one. A stray late delivery some seconds before diluted that, and 39 of 300 runs were lowered.
The second let any 20 timely deliveries speak against an address. A tester of the fix (a model) narrowed the path to 60 viewers behind one NAT, beside 8 others: the site was no longer lowered, and all 60 stalled. Now none does.

**Cost.** A pass over at most 200 deliveries in each tick. The time to lower a site behind a NAT did not change, if the edge's own link is what narrows.
Tiny edges are not lowered for a narrow path to one address, as in 0.3.0, so its viewers stall.

**What is left,** under `slow-provider`: loss can sound the alarm before lateness shows whose it is, and only one address is set apart, and only a minority.
If six sevenths of the audience lose a fifth of their packets, the edge paces everybody to that, and the sound viewers stall in all of 600 runs.

**Tests.** The cases `slow-subscriber`, `slow-subscriber-tiny`, `slow-path-to-a-nat` and `halve-behind-a-nat`.
