# A player with too little buffered stalls when an edge goes silent

**Found by:** the outside check. In a soak, most of the 93 stalls in 180,156 sessions were on two faulty edges in a row.

**Open,** as `too-little-buffered`. No fix exists for the reference player, which is frozen, when the edges are silent machines whose addresses nobody takes over.

**Proof.** The player has one request open, leaves an edge after 2 s without progress, and chooses the next address itself. A silent machine sends it nothing, and no other node knows that it is waiting.
So each silent edge costs 2 s, whatever the others do.

- It plays from its first segment, which lasts 2 s. If the edge goes silent just after sending that, the second comes over 2 s later.
- It buffers 6 s at most, so it asks for a segment when it has 4 s left. If the edge goes silent just before that, and the next is silent too, the segment comes over 4 s later.

A server cannot make it hold more. An older start or a longer playlist changes how far behind live it is, and not that limit, and the length of a segment is the packager's.

**What the proof leaves.** Where only the process hangs, its machine could end it within 2 s, and the reset would send players on sooner. That would make every pause of a second a restart with an empty cache,
and was not built. With [floating addresses](../../docs/failover.md#losing-an-edge) another machine answers within 2 s, which can spare a player the second wait, but not the first.

**Tests.** `hang-under-newcomers` and `hang-two-edges` of `simulate_overload`, which stall in 12 and 20 of 20 seeds.

A tester of the promises also saw stalls of 0.5 to 1.3 s in sessions that met one silent edge, and one or two that were cut off and held their request for 0.9 to 1.9 s before they closed. The sum is the same, and no test plays it.
