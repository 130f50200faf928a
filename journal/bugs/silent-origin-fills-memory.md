# One silent origin made the other two run out of memory

**How it showed.** An independent tester (a model) paused one origin under 64 channels of 19 Mbit/s. The other two went from 20 MiB to 527 MiB, and with a limit of 512 MiB both exited within seconds. An origin that was killed did no harm, as calls to it fail at once.

**Cause.** The gateway stops counting an upload once two origins have it. The call for the third copy kept its body until it timed out, 3 s later, even if the call had only the checksum. Only the rate of uploads bounded that.

| Option | Verdict |
|---|---|
| Send nothing to a peer that is out of contact | Not enough. A peer whose disk or link is slow stays in contact |
| Let the gateway count an upload until its third copy | One silent origin would then fill `max_buffered`, and uploads would get 503 |
| A window of bytes for each peer | It would hold up copies that uploads wait for, behind ones that nobody does |
| A budget for uploads that lack only their third copy | **Chosen.** Beyond it the newest lets go of its body, and a call that has its bytes ends once no upload waits for it. Dropping the oldest would let a slow peer finish none |

**Measured.** In the tester's case the sound origins now take 58 MiB, and 42 MiB with `max_buffered = "64 MiB"`.

**Test.** `ThirdCopies.*` held all 60 MB without the fix, and holds under 19 MB with it.

**What else a silent peer holds,** by reading, and not by trial. Between origins, the log has one batch under way to each peer, and messages time out after 1 s. Repair has 32 MiB under way, and the disk's queue has its own limit.
A follower of the timeline holds a window of 256 KiB. Replies to any client count against the limit on connections' memory, and a cache's bodies against its spare memory.

**Cost.** A peer that falls behind by more than the budget gets those copies from repair.
