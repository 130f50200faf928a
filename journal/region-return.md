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

The first two tables are of these four as first written. Fault tests then [changed A, and removed C and D](#what-was-kept).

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
- **C is left out,** and kept in f35b65b3. At 400 ms it sent hung shields more probes than a steady search does, so the table below has 500 ms. It also had to end with the edge's first parent.
  Even so, A and C together lower a site on seed 50 of `FaultStorm`, beside a lossy relay and three faulty neighbours. That looks like `lossy-relays`, but was not traced.
  Of 600 fresh seeds, one failed so with none of the changes (1325), and none with all three. So C may be innocent, and is worth taking once that issue is mended.

| | 52 edges, 280 ms slow | 52, 600 ms | 250, 280 ms | 250, 600 ms | There, fresh after |
|---|---|---|---|---|---|
| None | 31; 130 | 30; 126 | 44; 368 | 43; 352 | 600 ms |
| A | 13; 64 | 17; 65 | 26; 173 | 24; 268 | 600 ms |
| **A and B, as kept** | 13; 67 | 18; 63 | **21; 177** | **23; 251** | 600 ms |
| A and C | 13; 64 | 13; 58 | 26; 139 | 26; 164 | 782 ms |
| A, B and C | 13; 57 | 13; 73 | 22; 134 | 21; 180 | 992 ms |

So the peak is about halved at surviving shields, and falls by 29 to 52% at returning ones. Edges are fresh as soon as before. **The cost** is that a node which has just started finds silent shields a little later.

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

## An edge's start, step by step

**Problem.** At full count half of a returning region's edges were ready after 1,589 to 1,830 ms, and after 932 ms even when only edges started. The limit is four round trips, 280 ms.

**Those figures were partly the sampler's.** It first saw a process at the next whole second of the clock, and only then asked whether it was ready. So it added up to a second, depending on when in the second the nodes started.
It now looks for new processes every 50 ms. Counts before and after that cannot be compared below 1 s.

**The rig.** Real processes in four network namespaces, joined by devices that delay packets by 35 ms between regions, so slow start is real. The file lists 1,998 edges, with mutual TLS, 51 channels and over 1,500 entries.
One site of three edges returns with its region. As at full count, edges are near to all shields. Everything shared three cores of a machine that had over three busy threads for each, so times are long, and only pairs can be compared.

| An edge's processor time, in one profile | ms |
|---|---|
| Loading the program | 10 |
| Reading `cluster.toml` | 42 |
| Loading the socket filter, for which libbpf reads the kernel's types | 25 |
| Four TLS contexts | 14 |
| The rest, until it listens | 35 |
| Decoding a snapshot of 2.4 MB | 35 |
| Its side of about eight handshakes with P-384 | 38 |

That is flat. The rest was waiting, which a trace showed:

| Found | Change |
|---|---|
| Its own shields need about a second, most of it for slow start on their snapshot. Meanwhile the edge tried a new one of them every 60 ms, and reached a working shield last: 11 handshakes in 1.5 s, with 13 in a region | It tries its own two. If they do not serve it at once, one far shield stands in until a near one is useful. Others are tried after 0.5 s, and the first lap is quicker for it |
| A slow shield lapses between its answers, and each lapse began a sprint through all the others | Only a quick parent renews the sprint |
| A relay downloaded the snapshot for itself, and then again for each neighbour | It shares its own, and keeps it for 1 s |
| A shield with no timeline gave the relay an empty snapshot, and the neighbours then gave that relay up | It answers 421 |
| Each starting cache was sent the last 512 entries beside its snapshot, 1.4 MB, nearly all older than it | At most 64 KiB, or a sixteenth of the snapshot. So a snapshot is encoded anew sooner, while caches ask for one |

| The site's three edges, in ms from their start. The programs took turns | Before | After |
|---|---|---|
| Listening, the middle one | 376; 318; 342 | 311; 470; 324 |
| **Ready, the middle one** | 1,524; 1,368; 1,822 | 819; 837; 845 |
| Ready, the last | 1,723; 1,722; 2,204 | 844; 837; 934 |
| **Ready, the middle one, as finally kept** | 1,486; 1,363; 1,276 | 766; 931; 872 |
| Ready, the last, as finally kept | 1,634; 1,693; 1,905 | 990; 934; 983 |
| The region's two shields are ready | 1,505; 1,630; 1,894 | 1,556; 1,596; 1,781 |
| Ready, the middle one, with packets of 60,000 bytes | 1,194; 1,363 | 616; 826 |
| The same, when only the edges start | 634; 434 | 742; 465 |

So an edge no longer waits for its region's shields, and a start among working shields is no quicker. The changes were timed only together. By themselves, in virtual time:
an edge whose region's shields have no timeline is fresh after one round trip, having probed three shields; and two relays that start together cost one download, if the second hears the first before a shield.

**What lost.**

- **A stand-in only after both own shields had refused.** When answers took 600 ms, edges were fresh after 870 ms, and not 600.
- **Ending a neighbour's trial at its first refusal.** Members then stayed relays for 800 ms, and fetched a segment from the shields.
- **Turning to a shield as soon as a neighbour refuses,** since a member needs one for its snapshot in any case. After such a start, a member behind a full uplink refused live viewers, in five runs of six, and in none without it.
  Why was not traced. It is in 6595f926, and the table's other rows were measured with it. Without it a member turns to a shield once a relay is ready, or after 400 ms.
- **Waiting alone raised the peak** of first calls at a returning shield from 63 to 82 a second. That was the sprints, which the early search had hidden. With them mended it is 68, and 14 at a survivor.

**Not done.**

- **X25519 between nodes.** Nodes follow the order of key exchanges in the host's OpenSSL configuration, as they never set one. That order is the operator's policy: on a newer OpenSSL it is what turns on a post-quantum exchange.
  A node that put the cheapest first would weaken it unseen, and `tidewave check` already says what P-384 costs and where to change it. So nodes still follow it, and make fewer handshakes.
- **Asking for the site's ticket keys later** would move two of a relay's handshakes out of the burst. But viewers with tickets go first at a busy edge, and would lose that meanwhile.

**What stands in the way:** the edge's own processor time above, and for a shield, slow start. With edges far from the other regions' shields too, a stand-in is no quicker than their own. That was not measured.
The longest wait of a survivor's viewer, `region-return-waits`, was not measured again either. A survivor now gets its far edges' handshakes in the first 0.1 s, and sends a snapshot to each site.
