# `restore` overlooked a paused joined edge

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** It succeeded, and the edge woke with the history that had been given up.

**Cause.** Whatever gave no report was taken for another server at that address.

**Fix.** A member whose ports take connections, but which answers nothing, counts as running. An edge that has left does not, or a revoked thief could block a restore.

**Test.** "a joined edge keeps a restore from running" in `tests/end_to_end/joining-edges.test.mjs`.

**Cost.** Up to 3 s more.
