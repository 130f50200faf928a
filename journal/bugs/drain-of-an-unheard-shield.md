# `drain` took the edges' only shield if the operator could not reach it

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The edges reached only shield-0, and the operator did not reach its admin port. `drain shield-0` succeeded, and the stream stopped.

**Cause.** [The check](only-reachable-shield.md) had come to pass over shields that are not ready, and took one that gave no report for such a shield.

**Fix.** Only a shield that itself says that it is not ready is passed over. About any other the edges are asked, also if no other shield answers the operator.

**Test.** "the only shield that an edge reaches is not taken away" in `tests/end_to_end/whole-changes.test.mjs`.

**Cost.** Draining a dead shield takes one call from each edge again.
