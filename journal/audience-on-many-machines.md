# An audience that a slow machine cannot spoil

Three full counts [had no verdict](where-the-time-goes.md#the-third-table), because the audience ran late. Each machine plays its own edges' viewers, and a few machines lose a third of their time or more to their hosts.

In the third count a machine with 3,000 viewers was already a quarter busy, and one with 19,000 was 57% busy. Its threads then waited for a core for 7.3 s in each second, although a third of the cores' time was idle.
An edge counts such waits as use, so edges looked full, and routers sent their newcomers to other machines. Those viewers were still played on the first machine, and now through the tunnels, which cost it more than serving them did.

**The decision.** A scenario can let the audience work in batches (`batch`), and hand a redirected newcomer to the machine of its edge (`handover`). The night uses both, with the audience at a higher priority than the edges.
The player's rules, the faults, the judge and its limits are unchanged.

## What waking up costs

The question, written first: how much of that time goes to waking up, and can the audience play the same viewers for less? Waking a core costs far more on those virtual machines than on ours, so only they could answer.

Four machines of 8 cores each had nine edges and 18,000 TLS viewers. A trial build read its options from a file, so they could be switched while the same viewers played. Each sample is 6 s.
The table is of the two machines whose hosts were quiet, in cores for the whole machine: running, and waiting for a core.

| Option | The audience | The edges | Switches of task a second |
|---|---|---|---|
| Wake for every reply, and every 2 ms for timers (before, after) | 1.00 and 1.25; 1.37 and 1.80 (1.06 and 1.00; 1.16 and 0.94) | 1.23 and 0.21; 1.67 and 0.44 (1.32 and 0.20; 1.43 and 0.21) | 42,000 to 51,000 |
| The audience wakes every 10 ms, all its processes at once | 0.82 and 0.56; 0.91 and 0.64 | 1.21 and 0.34; 1.37 and 0.39 | 22,000 |
| **Every 10 ms, each process at its own time** | 0.87 and 0.03; 0.93 and 0.03 | 1.34 and 0.08; 1.56 and 0.08 | 30,000 |
| Every 20 ms, likewise | 0.78 and 0.01; 0.87 and 0.03 | 1.22 and 0.05; 1.50 and 0.09 | 26,000 |
| Every 10 ms, and the edges every 5 ms | 0.83 and 0.02; 0.89 and 0.04 | 1.12 and 0.01; 1.25 and 0.03 | 14,000 |
| Both every 10 ms | 0.79 and 0.01; 0.87 and 0.01 | 0.97 and 0.01; 1.07 and 0.01 | 12,000 |
| The edges every 5 ms, with every process pinned to a core | 0.63 and 0.35; 0.75 and 0.42 | 0.86 and 0.07; 1.06 and 0.11 | 14,000 |

- Batches save the audience about a fifth of its time. The larger gain is that nearly all waiting for a core goes, also the edges'.
- **I expected pinning to remove the waits.** It added to them. The lower running times in its row are the machines' own drift: the unpinned samples just after it had the same.
- Edges would save a sixth to a third by sleeping longer than their 1 ms. That was not taken, as it would delay every hop of the timeline and of a proof, for a gain that only idle edges on such machines see.
- Both profiles were flat. No function had over 4%.
- A join costs the audience 0.66 ms, and about a quarter of that is for two ECDSA checks. Skipping one would save a twentieth of both ends' cost, and was not built.

A batch makes each edge get its requests in small bursts, about five from each process. That is a little kinder than real viewers. In return every wait is overstated by up to 10 ms, and a start-up by several times that.

## Handing newcomers over

| A newcomer whom a router sends to another machine | Result |
|---|---|
| Is played where it began | The slow machine gets more work, and so do the tunnels: 176,325 stalls on 30 machines |
| Is refused (`overflow_only`) | 4,688 stalls, but 11% were refused |
| **Is passed to the audience beside its edge** | Below |

The audience that takes a newcomer goes on from the redirect, with the time at which the viewer first asked, so its start-up includes the handover. If nobody takes it within 1 s, it is played where it began.
Playing viewers whom an edge moves are not handed over.

My first design let a machine's processes share one port. Our server refuses that between processes, so that two nodes cannot share one by mistake. My test used threads, and missed it, which cost a pilot that played nobody.
Each process now has ports of its own.

## The pilot

The question, written first: with both, does a slow machine still stall its viewers or make the audience late, and which priority should the audience have?

Sixteen machines played 297,000 viewers through all of the night's faults in 150 s, once. On four of them a busy loop took 30% or 50% of every core, and three lost about half of their time to their hosts.

| | Measured |
|---|---|
| The audience's lateness, at most | 468 ms, where 1,500 voids a run |
| Admitted; bitrate | 100%; 100% |
| Packets a second in a machine's tunnel | 1,250 to 1,650, where the earlier pilot had 22,700 |
| Viewers on the slowest machine; on a sound one | 6,878; 20,100 |
| Stalls on the ten machines that kept two thirds of their time | 0 |
| Stalls on the other six | 0, 7, 82, 563, 620 and 995 |

So the run had a verdict, and it was that promise 5 broke. Every stall came 2 to 5 s after a machine lost a third of its edges, while it made their viewers' handshakes at both ends.
That is `failover-handshakes`, made twice as hard by viewers who share the machine. Half of the machines had the audience at `nice` 0 and half at -5, with no clear difference. The night uses -5, since real viewers are never late.

## What an independent checker (a model) found

Neither option hides a stall, a refusal, a lost viewer or a late audience. Two counts can be a little high: a viewer who is refused, handed over and refused again is turned away twice, and a handover that is taken after its timeout is played on both machines.
In [the fifth count](where-the-time-goes.md#the-fifth-count) the viewers at the end numbered 3,999,903, with 104 refused, so the second was rare. `lost_site_stalls` counts every later stall of a viewer who has once lost its site, whatever its cause.
