# A stolen shield can mislead every edge (open)

**Found by** a review of what the manual and the journal admit.

**How it shows.** Until it is revoked, a stolen shield can lower any site, and give edges a false timeline and joined edges a false `cluster.toml`.

**Cause.** Edges take a shield's word for the timeline. [Only relays are checked](stolen-relay.md).

**Fix.** None was tried. Origins would have to sign entries, snapshots and freshness, and the operator the file.

**Test.** The known issue `stolen-shield-misleads-all` in `src/shield/stolen_relay_test.cc`.
