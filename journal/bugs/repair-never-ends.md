# Repair never ended on a slow link

**Found by:** the review of release 5c03064.

**How it showed.** A segment of 60 MB at 80 Mbit/s was still missing after 45 s and 400 MB.

**Cause.** Each fetch had 5 s for all its bytes, sixteen ran at once whatever their size, and after 1 s each was asked of the other peer too.

**Fix.** A fetch ends only after 5 s without bytes. The other peer is asked once the first is 1 s behind a pace of 50 kB/s. New fetches begin only while under 32 MiB are under way,
and an object over 512 KiB never goes in a batch, whose bytes are lost when it fails.

**Test.** `SlowRepair.*` and `Origin.RepairLeavesASourceThatTricklesForTheOther`.

**Cost.** A peer that is slow, but above that pace, is not left for a faster one unless a viewer waits for the object.
