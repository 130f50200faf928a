# A joined edge with a new address could not restart after its token had expired

**Found by:** an independent tester (a model).

**How it showed.** With its `--dir` and another address, as a pod has after a restart, the edge exited with 1.

**Cause.** A member was found only by its name, which is made from its address.

**Fix.** An expired token still admits the key of one of its members, from the token's networks. The old name leaves when its lease expires.
Evicting it at once was rejected: two copies of one folder would evict each other for ever.

**Test.** `Joining.AMemberCanRestartAtAnotherAddressAfterItsTokenHasExpired`.

**Cost.** A member's folder can add edges after the token has expired, up to `--max-edges`. It already holds the keys that they get.

## Copies of one folder

That cost was a bug: a stolen folder could fill the token's `--max-edges` after it had expired.

**Fix.** Once the token has expired, one key may have two names: the old one and the new. An origin also counts the joins that it is still committing, as 20 copies that asked at once would otherwise all pass.
Each origin counts only its own, so copies that reach all three at the same moment can get four names.

An edge that moves twice within a lease is told to wait, and [keeps its newer name alive](waiting-edges-are-evicted.md) meanwhile. Without that, both names could leave between two of its requests, and shut it out for good.
Evicting the oldest name instead was rejected, as a thief could then evict the real edge.

**Tests.** `Joining.CopiesOfAMembersFolderAddOneEdgeAtMostOnceItsTokenHasExpired` and `AMemberThatMovesTwiceWithinALeaseWaitsAndGetsIn`.

**Cost.** That wait lasts up to a lease. Machines whose image has one `--dir` cannot move after their token has expired.
