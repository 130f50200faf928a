# An edge of a history that was given up counted as having confirmed an order

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** On a fleet, an edge was paused during a restore, which succeeded. Afterwards `take-down` said that every running edge had confirmed, while that edge served on.

**Causes.** `restore` took a node of `cluster.toml` that did not answer for one whose machine is off. The [earlier fix](restore-beside-a-paused-edge.md) covered only joined edges. And a confirmation compared only positions, in which the old history was ahead.

**Fix.** Any node whose port takes connections counts as running. An edge has confirmed only if it also has a refresh that began after the order, and one of another history accepts none.
Comparing the histories' names was rejected, as folders that are put back by hand can keep theirs.

**Tests.** `AnEdgeOfAnotherHistoryDoesNotCountThoughItIsFurtherAhead` in `src/ops/control/orders_test.cc`, and "a paused edge of cluster.toml keeps a restore from running" in `tests/end_to_end/joining-edges.test.mjs`.

**Cost.** `take-down`, `revoke` and `blackout` often ask the edges once more, 0.1 s later. `restore` waits up to 3 s longer for a machine that is off.
