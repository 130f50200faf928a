# A joined edge with a new address could not restart after its token had expired

**Found by:** an independent tester (a model).

**How it showed.** With its `--dir` and another address, as a pod has after a restart, the edge exited with 1.

**Cause.** A member was found only by its name, which is made from its address.

**Fix.** An expired token still admits the key of one of its members, from the token's networks. The old name leaves when its lease expires.
Evicting it at once was rejected: two copies of one folder would evict each other for ever.

**Test.** `Joining.AMemberCanRestartAtAnotherAddressAfterItsTokenHasExpired`.

**Cost.** A member's folder can add edges after the token has expired, up to `--max-edges`. It already holds the keys that they get.
