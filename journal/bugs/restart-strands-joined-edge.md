# `restart` stopped a joined edge that could not start again

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed.** The one shield of `--join` had been removed. The edge exited a minute after `restart`.

**Cause.** A start asked only those shields, and `invite` printed one.

**Fix.** A start also asks the shields in its folder's `cluster.toml`, and honours that file's revoked certificates. `invite` prints up to three. An edge whose token file is gone refuses to restart.

**Test.** `joining-edges.test.mjs`: "restart without their first shield".

**Cost.** None.
