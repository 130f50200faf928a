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

## Still open

**Found by** an independent tester (a model) of that fix. The program did the same before it.

**How to see it.** Invite with `--max-edges 1 --expires 10s --lease 30s`, and let an edge join with a `--dir`. After the token has expired, kill the edge, and start it with that `--dir` and another `--host`.
It is told that the limit has been reached. Once its old name has left, it is told that the token has expired, and never gets in. With `--max-edges 2` it served at each of three new addresses.

**Cause.** The old name takes the last place, and is also the only proof that the key was a member's. Keeping that name alive would never free the place.
A fix must either put the new name in place of the old in one entry, or admit the key of an edge that has just left.

**Test.** `Joining.AMemberOfAFullTokenThatHasExpiredCanMove` is expected to fail.
