# Setting a lost origin aside

## The problem

A starting origin cannot tell that its disk is old, so it [waits for both peers](origin-catching-up.md). With a region lost, restarting a second origin
therefore stopped publishing until the region was back. The goal: one origin is lost, 15 s later another restarts on any disk, and publishing pauses for under 2 s.

## Options

| Option | Verdict |
|---|---|
| Start from one peer | In a trial on the model it forked 32 times in 1,500 seeds. The restarted origin and the lost one may have chosen entries that the peer lacks |
| Five voters | Reasoned only. Three regions leave three after a loss, and two after the next |
| A lease that lets the returned origin step in | Reasoned only. It would rest on clocks, which stop on a frozen machine |
| **An entry that sets the lost origin aside** | Chosen. Each later entry is on both others, so either has all that the other can forget |

## The rules

1. **The origin that is set aside has no part in any quorum.** It is not counted, and it counts none.
2. **One peer is enough only while no entry that changes the seats is under way.** The peer may have accepted the return without learning that it was chosen, and the other two may have gone on.
3. **A peer's state counts only if that peer had committed the last such entry.** Otherwise the returned origin counts the promise of a process whose successor started without hearing of it.

The trial differed in two ways.

- **It lacked the second half of rule 1, and could fork.** The origin that is aside can hold a promise from each of the other two, each lost in a restart before the other had heard of it.
  It then proposes under a ballot that neither respects. That was found by writing out the proof, and 20,000 random seeds do not find it.
- **It had the peer vouch in a new field.** The starting origin can see the same in its own log once it is level with that peer, so no message has changed.
  Asking it to be level, and not only to have what the peer had when first heard, is a margin: no test fails without that.

The seats are in the log entry and the checkpoint, not in the timeline, as no cache needs them. Shields still take marks from any two origins, because any two include one that has every entry.
Both fields are left out until the first such entry, so below level 2 the journal has the same bytes as before.

When to change the seats affects only speed. Silence counts only while the other peer is heard, or an origin that was itself alone would blame whichever it hears second.
The return is proposed only while the partner is heard. At first it was not, and the test with real processes showed the result: the entry lay waiting for a dead partner, and by rule 2 hindered its successor.

## What it costs

**An origin that is set aside cannot step in.** If it comes back at the moment when a second fails, publishing waits for that second one, where two origins that had only been cut off used to go on.
No rule can give both: if the first and third could take the first back, the third could then lose its disk, and start from a second that knows nothing of it.
It is within the promises, which allow the next fault only once an origin is ready again. `set_aside_after = "0s"` gives the other behaviour.

One test had relied on it. `NodesThatAreCutOffInTurn*` cut each origin off for 18 s, and the next in the same instant as it healed the last. It now runs as before with the setting at zero, and again with the default and 2 s between the faults.

## Each rule's absence

| Taken out | Random model | Its script (`seats_test.cc`) | `simulate --set-aside` |
|---|---|---|---|
| 1, "is not counted" | Seed 316 | Forks | Seed 9, with both halves out |
| 1, "counts none" | Not in 20,000 seeds | Forks | |
| 2 | Seed 1,430 | Forks | Seed 1 |
| 3 | Not in 20,000 seeds | Forks | Not tried |

`make planted` runs the last two columns. A random adversary misses two of the four, as each needs some ten steps in one order. So each rule has a script that drives the real code, and forks the log without it.

The simulator first missed rule 2 in 400 seeds. It cut the partner off once the return was committed, but a cut does not stop what has already been sent, so the partner learned of the commit anyway.
Now the other's disk is slow, and the partner goes deaf as soon as it has accepted.

## Figures

The longest time for a segment and its playlist, with one origin lost for 15 s and a second restarted at once. Simulated, with one channel (`origin_test --gtest_filter='*SecondRestart*'`).

| The second's disk | 2 ms round trip: a follower; the leader | 70 ms: a follower; the leader |
|---|---|---|
| Its own | 13; 221 ms | 424; 654 ms |
| Old | 14; 222 ms | 754; 654 ms |
| Empty | 1,022; 1,021 ms | 755; 653 ms |
| Corrupt | 14; 222 ms | 425; 654 ms |

On real processes, with one channel on a busy machine, it was 215 to 920 ms in 12 restarts. The origin had joined within 0.2 s of its start in the four whose logs were read. Where the rest went was not traced.

The 1 s of an empty disk at 2 ms was not traced either. By reading, the peer's first batch of entries can arrive before its first message, is then dropped, and is sent again only after 1 s.

With 256 channels and full windows, on tmpfs, with all three origins and the client on three cores of a busy machine (`node bench/origin.mjs --channels 256 --aside`, one run):

| Phase | The slowest segment and playlist |
|---|---|
| One origin is lost | 72 ms |
| A second restarts on its own disk | 1,250 ms |
| It restarts on an empty disk | **229 uploads failed** |
| The first is taken back | 869 ms |

So an empty disk misses the goal at that size. Whether the copy of the journal, the refill of 460,000 files or the shared cores did it is not known. It needs a run on idle cores.

| Check | Result |
|---|---|
| `simulate --set-aside --seed 9200001 --seeds 20000` | No violation in 307 simulated hours. 22,011 faults met an origin that was set aside, and 31,414 starts from one peer each took under 2 s |
| The random model, 20,000 seeds | No fork, with 151,000 entries and 126,000 starts from one peer |
| `set-aside.test.mjs`, 30 runs | All passed |
| Both `night-in-regions` scenarios with `--small`, 70 ms apart and with TLS, two runs each | Uploads beside the restart took 496 to 850 ms |

## Not built

A listed spare that takes the seat. Until then, `tidewave replace-origin` gives it to another machine.
