# A read that hung stopped the scrub, and the origin stayed ready

**Found by:** a tester of the core, by reading.

**How it showed.** In virtual time, one read of an origin's disk took minutes. The scrub waited for it, so no other file was checked. The origin stayed ready and `status` showed nothing, so `restart` and `replace-origin` counted on its copies.

**Cause.** Only writes had a time limit.

**Fix.** While any read of a stored file has taken over 60 s, the origin is unready and `status` is critical. The limit is long because a read in the background may wait behind a compaction.
The scrub does not go on to the next file, since each further read that hung would take one of the disk's few threads.

**Test.** `HungDisk.AnOriginIsUnreadyWhileAReadHoldsUpItsScrub`. It was not tried on a real device.

**Cost.** A balancer that goes by `/readyz` sends such an origin no uploads.
