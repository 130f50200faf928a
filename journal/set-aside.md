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

One test had relied on it. `NodesThatAreCutOffInTurn*` cut each origin off for 18 s, and the next in the same instant as it healed the last. It now runs as before with the setting at zero, and again with the default, where the next fault comes in the instant that the origin is ready.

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

So an empty disk misses the goal at that size. [The refill did it](#the-refill-held-uploads-up).

| Check | Result |
|---|---|
| `simulate --set-aside --seed 9200001 --seeds 20000` | No violation in 307 simulated hours. 22,011 faults met an origin that was set aside, and 31,414 starts from one peer each took under 2 s |
| The random model, 20,000 seeds | No fork, with 151,000 entries and 126,000 starts from one peer |
| `set-aside.test.mjs`, 30 runs | All passed |
| Both `night-in-regions` scenarios with `--small`, 70 ms apart and with TLS, two runs each | Uploads beside the restart took 496 to 850 ms |

## What a second reader found

An independent tester (a model) read the change and tried other sequences. Nothing forked, and nothing was lost: `Seats.OutlastAStorm*` cuts links one way, pauses and kills any number of origins, and spoils one journal at a time.
It passed 1,200 seeds of 60 s, with 19,000 starts beside an origin that was set aside. It does not catch the absence of rule 2 in 150 seeds, so it adds to the scripts and replaces none.

### A ready origin could be set aside

The leader alone decided. So an origin that reached only the follower said that it was ready, and was then set aside, until the lead had moved and it was taken back.
If the leader died in those few hundred milliseconds, publishing stopped until it was back. That broke the promise that another may fail once an origin is ready.
It showed in 36 of 300 returns near the tenth second. One cut link was enough too, when the origin between its ends restarted.

| Option | Verdict |
|---|---|
| Count silence only while leading | Reasoned only. It cures the cut link, but not the return |
| The follower must also say that it has lost the origin | Reasoned only. Its word can be a round trip old when the entry comes |
| **That, and the origin is unready while that word may still be acted on, or the entry is under way** | Chosen: none of the 300 fails (`NextFault`). It adds two fields to the message |

An origin that has returned is ready within 0.3 s, or 0.5 s at 70 ms. A second fault before that, or while the first is still away, stops publishing until that second origin is back or replaced.
0.4.0 went on in that case, without promising to. As shown above, no rule can keep that and also allow any disk.
It is no open bug: 0.4.0's guarantees too allow the next fault only once `/readyz` answers 200. `SettingAside.TheReturnedOriginCannotStepIn*` pins the wait before that, and `NextFault` that there is none after it.

### The refill held uploads up

The copy of the journal took 0.8 s. Then uploads took 1 to 4 s for as long as the refill ran, since each needs the loop and the disk threads of the origin that is being refilled.
A profile showed 62% of that loop comparing checksums, in trees of 460,000 objects. The survey, which rests little while repair waits for it, went on hurrying though repair had work for a minute.

With 256 full windows of segments under 4 KB, on tmpfs, with the client and both origins on three cores, one run each, and two of the last:

| Build | The slowest upload in the first 2 s | In the next seven rounds | Files refilled a second |
|---|---|---|---|
| Before | 2,428 ms; in another run, 228 failed | 3,194 ms | 5,700 |
| The survey hurries only while repair has no backlog | 1,933 ms | 2,870 ms | 6,600 |
| Also, beside an origin that is set aside, repair fetches one batch at a time while uploads are delayed | 1,858; 1,751 ms | 515; 396 ms | 1,250; 2,450 |

The first guess was that the survey alone did it. It only freed the cores for more repair. The price of the cure is a slower refill on a machine with nothing to spare, while the missing segments have one copy.
With all three origins seated, uploads do not need the one that is being refilled, and repair does not yield.

### Where the 2 s between regions went

On real machines 70 ms apart, with 51 channels and TLS, the slowest upload took 1,954 and 1,978 ms. From the logs and the packager's record of the second run:

| Step | Time |
|---|---|
| From the kill until the new process had opened its folder | 0.37 s |
| New connections, and the exchange in which each hears the other | 0.47 s |
| Until the third origin campaigned, and had its promise | 0.26 s |
| The uploads that waited | 0.75 s |

A segment and its playlist take 0.35 s there with no fault. Only uploads whose first try had met the stopped origin took the whole 0.75 s.
By reading, the rehearsal's packager then sends its master playlist again first, and its connections to the other origin are too few for the uploads that wait. That was not confirmed.

Two waits are gone. The third origin campaigns as soon as it hears that its partner is starting, which then joins with that ballot. And a batch that overtakes its sender's first message is refused, so that it is sent again at the next heartbeat and not after 1 s.

| The slowest upload | Before | After |
|---|---|---|
| Simulated, 2 ms apart, the worst disk | 1,020 ms | 71 ms |
| Simulated, 70 ms apart, the worst disk | 755 ms | 425 ms |
| A rehearsal on one machine, 70 ms apart, with TLS and 51 channels, down for 350 ms, one run each | 1,534 ms | 1,317 ms |

## Not built

A listed spare that takes the seat. Until then, `tidewave replace-origin` gives it to another machine.
