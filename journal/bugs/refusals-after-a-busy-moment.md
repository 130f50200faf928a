# A busy moment made routers refuse newcomers long after it

**Found by** an independent tester (a model): in one `make run`, routers turned away 2,425 of 100,000. That run's logs were not available, so this is a cause that gives such refusals, and not proven to be that run's.

**How it showed.** A calm kick-off refused nobody. Then 60 spinning processes took its four cores for 2 s, in the middle of the jump. Routers refused every newcomer for the next 11 s.
They heard all 25 edges, and each reported no vacant place, though the same edges could carry twice their viewers.

**Causes.**

1. A loop whose timer is late was taken to be under a quota that it cannot read. Just below such a quota the core seems free, so the edge remembers the limit for 20 s, and raises it slowly.
   But these loops had only waited for a core, which the kernel reports, and which shows in their use for as long as it lasts.
2. A router holds a newcomer for up to 6 s, but only for places that edges report as vacant. So it refused at once, in the very moment in which every estimate had collapsed.

**Fixes.** A wait for a core no longer counts as a stop, unless half of a known quota is in use. And while an edge's processor has under half of the places that it had in the last 4 to 8 s, it reports the earlier ones as vacant.
It admits nobody to them, so a wrong hope only makes a refusal late.

| 14,000 viewers through two routers | Turned away | Stalls |
|---|---|---|
| Before, one run | 3,926 | 21 |
| The first fix, one run | 1,067 | 7 |
| **Both,** two runs | 0 and 0 | 0 and 0 |

The stalls came while the cores were taken. Neither fix acts then, so their number is probably chance.

**Wrong guess:** that routers had lost the edges' figures, as the kick-off kills a shield and the leader. Printing what a router knew at each refusal showed every edge, and figures under 0.1 s old.

**Limits.** A machine that is really paused, or whose hypervisor takes its cores, still looks like a quota: that is `crowd-refused-with-room`. A quota of an enclosing cgroup that the edge cannot see now looks like busy cores, and is forgotten as quickly.

**Tests.** `Control.TheRoomComesBackAsSoonAsOthersLeaveTheCore` and `BusyMachines`.
