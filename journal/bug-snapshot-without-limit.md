# A cache took a snapshot of any size

**Found by:** a developer, by reading.

**How it showed.** By reading. [The fix for large timelines](bug-snapshot-never-finishes.md) had removed the limit, so a parent or relay that never stopped sending would fill the cache's memory.

**Fix.** The limit is 64 GiB, which is over twice what the settings' largest values need for plain segments: 1,000 channels of six renditions for 24 hours. No fixed number above those protects an ordinary machine. So the node's
transport also keeps it to half of the memory that the process may use, as a snapshot must fit both as it came and decoded. A reply that announces more is refused at its head. After a failed download the next waits its turn of 400 ms, where it began at the next poll.

**Tests.** `Snapshots.*`, `Allotments.FollowTheTightestGroupAbove`, `Client.RefusesAReplyOverTheLimit`. A real shield with a data limit of 120 MB refused the snapshot of 256 channels, and named the limit.

**Open:** `snapshot-repeats-keys`, found by a developer's reading. A plain segment takes 97 bytes in a snapshot and 192 in memory, but with a key tag of 1 KB it takes 1,117. A form without repeats is left to try.

**Left.** A stolen relay can still fill its cell's memory with a snapshot just under the limit, or with entries: `stolen-edge-misleads-its-site`.

**Cost.** Up to 400 ms more after a download that broke.
