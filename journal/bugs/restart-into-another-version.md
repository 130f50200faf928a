# `restart` went into a version that only the hosts had

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With 0.3.0 installed over the nodes' program, `restart edge` took one edge of every site, and none served again.

**Cause.** The command compared the running nodes with its own version.

**Fix.** The order names that version. The node asks the installed program for its own, and refuses if the two cannot run together. A program that does not say is started as before.

**Test.** The first test of `tests/end_to_end/restart.test.mjs`.

**Cost.** One short process for each restart.
