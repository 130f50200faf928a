# Uneven syncs, or a slow leader, put every channel ever further behind

**Found by:** an independent tester (a model) of the origins. It was new in 0.3.0.

**How it showed.** Each `fsync` took 0 to 50 ms, and 30 small channels came through `push`. After 50 s viewers were up to 28 s behind, though the origins were idle. With every sync at the full 50 ms they kept up.
A leader that ran for 15 ms in each 95 did the same.

**Cause.** The upload window halved whenever the mean commit took over three times the *least* time of a round trip and a sync, plus 50 ms. That was meant to show queueing. But spread alone does it, and a smaller window cannot cure spread, so the window stayed at 12 uploads.

**Fix.** Commits are compared with the *usual* times of those steps: a recent mean in which each sample counts by its length, since a waiting upload mostly meets a long step.
A busy loop lengthens its own steps, and there a smaller window does help. So an origin that is awake over four fifths of the time still counts by its least times.

| Option | Outcome |
|---|---|
| A larger least window, or more slack | Reasoned only. More channels or more spread pass any constant |
| Usual times always | Reasoned only. A busy origin would take its own queueing for usual |
| **Usual times unless the loop is busy** | On real processes, once each on a busy machine: 0.7 s behind with uneven syncs, and 0.6 s for a publish under the slow leader |

At first it did so only in that quarter of a second. CI showed that wrong: starved origins take turns to wait for each other, and `StarvedOrigins` lost segments on all three seeds. Being busy is now remembered for 5 s.

**Cost.** None that a very busy machine could show. In `bench/origin.mjs --channels 256 --window 6 --seconds 10` on three shared cores, a publish beside spread channels and a restarting shield took a median of 117, 169 and 163 ms before, and 103, 99 and 137 ms after.

**Tests.** `KeepingUp.OnDisksWhoseSyncsAreUneven` and `KeepingUp.UnderASlowLeader`. The second passed without the fix at 40 channels, which a window of 12 just carries, so it has 80.
One match in 32 of `simulate` now has uneven syncs, 80 side channels and a slow leader.

**The scenario `uneven-syncs`** plays it on real processes. In its small form 0.3.0's uploads took up to 22 s, with 795 stalls. Now they took 0.4 to 0.5 s in nine runs.
In four more, which ran side by side at one time on a busy machine, they took 1.9 to 3.2 s, with no stall. We did not measure the machine's own disk then.

## Busy origins still fell behind

**Found by** an independent tester (a model) of the fixes. With 40 channels of six 300 kB segments, viewers fell 12 to 19 s behind, while origins used 0.3 cores.

**Cause.** A trace of real origins showed them "busy" in 63 to 76% of their heartbeats. A busy origin counted by its least sync, 21 ms where 60 were usual.
Commits of 120 ms then passed for queueing, and nearly half of the rounds ended with a window of 12. So the mistake was in the question: a busy loop does not show that fewer uploads would help.

**Fix.** Two rules, each of which has a test that fails without it.

- Syncs always count by their usual time. `SyncTimer` leaves out how late the loop is meanwhile, so a starved origin cannot take its own queue for a slow disk. Being busy now only chooses between least and usual round trips.
- Slow commits narrow the window only if the loop *ran* in that round for longer than a usual commit and 25 ms. Fewer uploads save work, and shorten no wait for a disk, a peer or a core.

| Not built | Why, by reasoning |
|---|---|
| Another threshold for being busy | Starved origins that take turns are awake for half the time, as are sound ones with an even load |
| Halve the window, and see whether commits get shorter | Uneven syncs hide the answer, and the three windows affect each other |
| Time the sync on the disk's own thread | More exact, but it changes the interface of every disk |

| Real processes on three cores of a busy machine, one run each. Behind after 25 s | Before | After |
|---|---|---|
| The tester's case | 17.7 s | 0.3 s |
| On tmpfs, beside six spinning processes | 29.2 s | 0.9 s |

**Cost.** Each upload reads the thread's processor time, and a sync sets about four timers. That was not measured.

**Tests.** `KeepingUp.OnUnevenDisksThoughTheLoopsAreNearlyFull` and `KeepingUp.OnUnevenDisksThoughTheLoopsWaitLongForCores`.
