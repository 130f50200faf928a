# How a rehearsal is built, and how it does its faults

**The problem.** One tool has to judge 350 viewers in CI and 4,000,000 on a hundred machines, has to do faults that
the nodes must not know about, and has to treat nginx and Varnish exactly as it treats Tidewave.

## Parts that share only a start time

| Option | Result |
|---|---|
| A conductor that sends orders to an agent on each machine | Reasoned only. It needs a command channel with credentials of its own, and a conductor that falls behind moves every fault. |
| **Four commands that each derive their work from the scenario, the configuration and a start time** | Chosen. The one-machine rehearsal is the same four parts on threads, so CI exercises the code of the big run. |

The price is that a target must be found without talking. Edge weights are a function of an edge's place, so
every machine knows the busiest one. Only the leading origin is looked up, by the machine that holds it.

Each audience process judges its own viewers and keeps counts and histograms by second, so the judge can cut
out any step's window afterwards. At 100,000 viewers an 80 s record is 715 kB, or 98 kB under xz.

## Aiming at a shield

Of 40 shields, any one owns about one of the match's 45 segments in a 15 s fault, so a fault on a random shield
tests almost nothing. The first plan was to compute the coming segments' checksums and pick the shield that owns
most. That failed on paper twice: the checksums depend on the start time, which is known only once the nodes are
ready, while a link fault must be rigged before they start; and the best of 40 still owns only three or four.

So the segments are aimed at the shield instead. The packager varies a label until the checksum ranks the chosen
shield first (about 40 hashes), for the two renditions that 55% of the viewers watch. The fault then hits every
new segment of those. nginx and Varnish hash the URL, so there the same shield gets only its natural share, which
favours them.

## Faults without switches in the nodes

| Fault | Options | Chosen, and why |
|---|---|---|
| Slow syncs, full disk, clock jumps | FUSE, a loop device, libfaketime, a preloaded library (the first three reasoned only) | A 100-line preloaded library steered through a mapped file. It needs no privilege, changes while the node runs, and works on nginx unchanged. |
| Links between nodes | `tc netem`; a relay with a rewritten configuration for each node; a relay reached through the library's `connect` | The last. The kernel that we test on has no netem and no drop action. A rewritten configuration would differ for each kind of server, and would itself look like shield lists that disagree. The library also binds a source address, so one relay port for each callee can tell its callers apart. |
| A narrow link to viewers | The relay; `tc htb` in a private network namespace | `tc`. A relay needs two descriptors for each viewer, and its buffers would hide the backlog by which an edge senses a narrow link. |
| CPU quota | A control group; stopping the process once its CPU clock shows the quota used | Stopping. It behaves like the kernel's quota to about a scheduler tick, and needs no root. |

A drop through the relay holds bytes and delivers them when it ends, as TCP would, but a new connection still
opens and TCP's back-off after the fault is missing. A kill keeps unsynced writes.

## The sweep

Following every playlist during the run, to learn each segment's URL, would keep quiet channels warm and would
miss the renditions that a lowered site never lists. The sweep builds the names from the packager's checksums
instead. It first assumed that tracks are numbered in the master's order. They are numbered as they arrive, and
2 of 8 small runs reported 48 lost segments that were not lost. It now reads each track's number from the master.

## Planting violations

Tidewave could not be made to serve a wrong byte or a backwards playlist without changing it, so those two
verdicts are shown to fail on nginx, with flipped and with old origin disks. The first plant for promise 3 did
not fire: nginx shuns a restarted origin for 10 s and serves its stale copy, so the old playlist never reached a
viewer before the packager overwrote it. The packager now stays silent to the end of that test.

## Excuses that were too wide

One plant for each promise shows that a verdict can fail, not that it must. Reading each excuse for what else it lets through
found five cases that passed. Each is now planted in a unit test.

| What passed | Why | Now |
|---|---|---|
| An edge that never served its probe | A probe with no segment had nothing to time | Breaks promise 4, unless it was refused with 503 |
| An edge stuck for good after a fault | Only the first missing segment was judged, and the fault excused it | The first that came due afterwards is judged |
| An edge that closed its port for no reason | Any refused connection meant "not live" | Only on an edge with a fault, or in a scenario with commands |
| A master that hung or gave 404 or 500 | Start-up began again with each try, and only 503 counted against admission | Start-up runs on, and 10 s of failures count as a refusal |
| A 404 for a listed segment, in a void run | Only promises 1 and 3 overrode "void" | This does too |

## What the first long and crowded runs found

- Running all eight comparisons at once, 24 clusters, took the machine to a load of 200 and made every figure
  useless. It did show that the packager sent a segment for ever once the origins had refused it as too late, which
  cost 10,916 segments in one 660 s run. It now goes on, as a real packager does.
- Varnish behind a trickling origin crashed the audience in three of the runs. The shared HTTP client assumed that
  Beast takes a reply's head whole, and it does not when the head comes in two reads. No run on Tidewave had shown it.
