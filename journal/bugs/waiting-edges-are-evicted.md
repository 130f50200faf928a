# Joined edges that waited for `apply` were evicted for good

**Found by** an independent tester (a model) of the upgrade.

**How it showed.** A fleet was upgraded from 0.4.0, and `apply` came later than the lease after the start. A joined edge asked all that time, and was told to wait. It was then evicted, its expired token was revoked, and it needed a new one.
The wait for `reload` after a rotation did the same.

**Cause.** Only the reports of a running edge renewed its lease.

**Fix.** Once a second, a shield tells every origin which members it has told to wait. That counts as hearing them.

**Not chosen.** Pausing leases while the log has no file to give needs no message. But only a shield knows of a rotation that was made while the origins were stopped, and dead edges would stay too.
Passing each request on would cost every origin two signature checks for each waiting edge, each second.

**Test.** `Joining.AMemberThatAsksToStartKeepsItsLeaseWhileItIsToldToWait`.

**Cost.** Three small requests a second from each shield, only while members wait. Origins of 0.5.0 answer 404, and evict as before.
