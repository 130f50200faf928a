# Spreading the calls of a region that returns

**Problem.** At [full count](full-count.md#a-regions-return), 666 edges and 13 shields started in one second, and their TLS handshakes made the other regions' edges stale.
Keeping edges to their own region's shields and two others saved over half of those handshakes, but the rest still came together.

## The changes

| | Change |
|---|---|
| A | A late health check starts a check only of those shields that have answered since they last refused one. The others wait for their turn, or for a fetch that needs them |
| B | The first round of greetings takes 250 ms for each shield of the fleet, which is 10 s with 40. An edge's round of 15 had taken 4 s |
| C | A starting edge's search begins at two shields a second, and doubles its pace every 400 ms. It still passes 40 shields in about 2 s |
| D | A starting edge follows one shield. It adds the second at a time within those 10 s that comes from its name, and searches at once if it loses the first |

Nothing waits for a greeting, and the 10 s shrink with the fleet. A cluster that starts at once is fresh within three probes.

The first two tables are of these four as first written. Fault tests then [changed A and C, and removed D](#what-was-kept).

## In virtual time

`region_return_test.cc` counts the first call between each two nodes. One of three regions, with 13 of 39 shields, starts within a second after 40 s. *Slow* delays every shield's answers by 600 ms for 4 s, as handshakes would.
Cells are the most first calls in any second at one surviving shield, and at one returning shield. One seed each.

| 52 edges return | Quick | Slow | Fresh after the last start, when slow | First calls in all, when slow |
|---|---|---|---|---|
| Every shield is kept warm | 20; 36 | 69; 225 | 600 ms | 4,277 |
| Only the region's and two others | 9; 35 | 30; 126 | 600 ms | 1,781 |
| With A alone | 9; 35 | 7; 65 | 600 ms | 1,599 |
| B alone | 11; 36 | 33; 129 | 600 ms | 1,781 |
| C alone | 9; 38 | 29; 133 | 747 ms | 1,781 |
| D alone | 8; 40 | 30; 132 | 625 ms | 1,781 |
| All four | 12; 36 | 12; 42 | 950 ms | 1,599 |

| 250 edges return | Quick | Slow | Fresh after, when slow |
|---|---|---|---|
| None of the four | 26; 115 | 43; 352 | 600 ms |
| A | 26; 115 | 15; 268 | 600 ms |
| A and B | 23; 100 | 15; 251 | 600 ms |
| A and C | 26; 115 | 24; 193 | 732 ms |
| A and D | 26; 112 | 18; 247 | 672 ms |
| A, B and C | 23; 95 | 22; 181 | 942 ms |
| All four | 22; 79 | 21; 171 | 912 ms |

**Wrong guess.** The plan was B and D, and by themselves they gain nothing. Greetings were already spread. But the first late one started a check of all shields at once, whose handshakes made other nodes' checks late.
Surviving shields did the same to the returning ones. Only once A has cut that loop do the others count, and mostly at the returning shields.

## What was kept

Six older tests failed on that version, which is kept in 0b551ea4. Each strikes a fleet that has just started.

- **D is dropped.** When an edge's only parent failed, a segment came 304 ms late, where under 100 is asked. It had saved 5 to 17% of the peak at returning shields.
- **A also checks the rest once a shield that had answered is silent.** Without that, a third of the shields pausing held a segment up for 2.9 s, as each was found by itself. A slow shield can pass for silent, so this gives some of A's gain back.
- **C doubles every 500 ms,** and passes 40 shields in 2.5 s. At 400 ms it sent hung shields more probes than a steady search does.

| | 52 edges, 280 ms slow | 52, 600 ms | 250, 280 ms | 250, 600 ms | There, fresh after |
|---|---|---|---|---|---|
| None | 31; 130 | 30; 126 | 44; 368 | 43; 352 | 600 ms |
| A | 13; 64 | 17; 65 | 26; 173 | 24; 268 | 600 ms |
| A and B | 13; 67 | 18; 63 | 21; 177 | 23; 251 | 600 ms |
| A and C | 13; 64 | 13; 58 | 26; 139 | 26; 164 | 782 ms |
| **A, B and C** | 13; 57 | 13; 73 | **22; 134** | **21; 180** | 992 ms |

So the peak is about halved at both kinds of shield. **The cost** is that a starting edge whose first two shields fail it takes longer to find another, though still under 2.5 s among 40.

## On real processes

39 shields share one core, with mutual TLS and P-384, and 108 edges share four. A third of all nodes are killed, and started again after 12 s. A viewer on each surviving edge reloads four times a second.
Three runs each, with six clusters side by side on 32 cores, on the first version, and before handshakes had threads of their own.

| | Connections in 20 s | Longest wait for a playlist, ms |
|---|---|---|
| None of the four | 3,173; 3,451; 3,308 | 1,124; 1,134; 1,118 |
| A | 3,261; 3,216; 3,304 | 1,106; 1,296; 1,057 |
| B | 3,004; 3,102; 3,077 | 1,040; 1,353; 1,107 |
| C | 3,002; 3,335; 3,057 | 982; 994; 1,174 |
| D | 3,021; 3,070; 3,177 | 1,090; 1,279; 1,051 |
| All four | 3,315; 3,145; 2,770 | 1,163; 921; 1,254 |

**This rig shows no gain, and the aim of 500 ms is missed.** Its shields' core is full before any fault, when the longest wait is already 180 to 430 ms. With 1/39 of a core, a handshake of 3 ms holds a shield for over 100 ms.
And each surviving shield owes 26 handshakes to the returning shields, however few edges there are. That these explain the result is reasoned.

## Open

- A shield that went silent, and did not refuse, is checked every second. So when a silent region returns, each surviving shield still greets all of its shields at once.
- Returning edges that get viewers at once open connections as their fetches need them. No count here includes that.
