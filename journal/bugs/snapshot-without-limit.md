# A cache took a snapshot of any size

**Found by:** a developer (a model), by reading.

**How it showed.** By reading. [The fix for large timelines](snapshot-never-finishes.md) had removed the limit, so a parent or relay that never stopped sending would fill the cache's memory.

**Fix.** The limit is 64 GiB, which is over twice what the settings' largest values need for plain segments: 1,000 channels of six renditions for 24 hours. No fixed number above those protects an ordinary machine. So the node's
transport also keeps it to half of the memory that the process may use, as a snapshot must fit both as it came and decoded. A reply that announces more is refused at its head. After a failed download the next waits its turn of 400 ms, where it began at the next poll.

**Tests.** `Snapshots.*`, `Allotments.FollowTheTightestGroupAbove`, `Client.RefusesAReplyOverTheLimit`. A real shield with a data limit of 120 MB refused the snapshot of 256 channels, and named the limit.

**Repeated keys** were `snapshot-repeats-keys`, also found by reading. A plain segment takes 97 bytes in a snapshot and 192 in memory, so a timeline that is refused would not have fitted. That was untrue for encrypted and fMP4 streams: a snapshot
repeated the keys and init segment for each slot, and the reader kept every copy. With a key of 1 KB a segment took 1,117 bytes, so a cache that ran well could not restart. A cache now asks for a form without repeats, and every reader
shares them. Earlier releases get the full form, and so does the journal. `KeyedTimeline.*` and `Feed.*` hold both.

What stays is that a cache needs the memory for its timeline, as an origin does. No limit at ingest ties the one to the other: it would let the smallest edge, or a stolen one, refuse channels. [The manual](../../docs/reference/caching.md#memory) gives the size.

**Left.** A stolen relay can still fill its cell's memory with a snapshot just under the limit, or with entries: `stolen-edge-misleads-its-site`.

**Cost.** Up to 400 ms more after a download that broke.

## A timeline that does not fit

This is open, as `timeline-outgrows-a-cache`. No cure was built. A cache checks each entry against the whole state, so it cannot keep only some channels. That would take a log and marks for each channel.
The other cure, a limit at ingest, is rejected above.

**Test.** `ASmallCache.FollowsATimelineThatIsLargerThanItsMemory`, which is expected to fail.
