# Cores and a network for each test

**The problem.** CI refused four of nine submissions. It has about 125 files and scenarios that play in real time, so a chance of 0.5% in each explains that.
They shared all cores, 21 at a time, although [busy neighbours had been seen to break scenarios](ci.md#reserved-cores-were-not-quiet). They also shared one loopback, and `freePort()` closes a port before its user binds it.

| Option | Verdict |
|---|---|
| Retry what fails | No. It would hide the product's own rare faults |
| One file at a time | Over an hour of waiting |
| A cpuset for each, by cgroups | Needs a writable cgroup tree, which containers often lack |
| `taskset` and `unshare --net` for each | Chosen |

A file of cluster tests gets four cores, as it may run an encoder and several browsers. A scenario gets two. Anybody but root gets the network namespace inside a user namespace.
The namespace has a second address, as GStreamer resolves no name without one.

Affinity does not separate two threads of one physical core, and a virtual machine does not always say which those are. Tests also still share the disk.

## Excuses that went with it

- A late audience excused a timed miss of any size. Now a miss is excused only up to the lag that was measured on the machine.
- `origin-links` was allowed 1,300 ms for an upload, and takes about 635. The allowance is gone.

## What the first runs showed

The files take 3,100 s in all. Two tests of a paused node failed at once, and passed ever after: their process group had just lost its shell, which presumably made the kernel resume what was stopped.
`freePort()` now takes its port from below the ephemeral range, by the same cursor as `tidewave init`.

Scenarios may still be skipped when the machine's measured lag explains a miss. That allowance should go once several whole runs have shown that none is needed.
