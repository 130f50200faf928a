# An upgrade left old programs running, without a word

**Found by:** the review of release 5c03064.

**How it showed.** `restart` skipped a drained edge and succeeded. It left `up` on the old program, which could not read the
raised `format`, so a replaced origin's successor never started. `status` advised emptying the last old origin's folder.

**Cause.** Two releases had one version number, and nothing compared them.

**Fix.** This release is 0.2.0, and `status` names nodes of another. `restart` renews a drained node and drains it again. `up`
tells its nodes the newest format that it reads, and says when it cannot read the file. A node under an older `up` reports it, and
`add` and `replace-origin` then refuse. Having `up` replace itself was rejected: a new program that refused the file would take
every node with it.

**Test.** `ops/control/upgrade_test.cc`. `safe-commands.test.mjs`: "renews a drained edge" and "an up of an older release".

**Cost.** `up` must be stopped and started once. A drained edge may admit viewers for a moment during `restart`.
