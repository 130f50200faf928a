# `priority` did not help when the disks were short

**Found by:** an independent tester (a model) of the origins.

**How it showed.** Each `fsync` took 150 ms, beside 150 small channels. The channel with priority fell 11 to 21 s behind in 40 s. Alone it took 1.9 s.

**Cause.** It had its own queue of uploads, but all writes shared one queue at the disk. A store that timed out did not narrow the others' window either.

**Fix.** Its writes have their own lane of disk workers on all three origins, which is started at first use. A failed store halves the window, if the origins could have committed. The same run then took up to 2.0 s for a segment.

**Cost.** 32 more threads on an origin that has such a channel. Below the system calls, the disk still serves all alike.

**Test.** `KeepingUp.AChannelWithPriorityDoesOnDisksThatAreShort`: 4.6 s without the lane at the peers, and under 1 s with it.
