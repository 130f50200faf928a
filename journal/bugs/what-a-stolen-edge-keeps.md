# What a stolen edge can do, and keeps

**Found by:** the review of release 5c03064.

**How it shows.** `tests/known_issues/stolen-edge.test.mjs`. An edge's folder makes sessions for a paid channel that other edges
serve, also after `rekey`. Until the reload, one edge can lower its site, and as a relay it can give its cell a false timeline.

**Closed.** Its earlier certificates and the tokens of orders no longer outlive `rekey`. A node that missed the revocation or a
retired key is critical in `status`. `rekey` now names the shared keys that are left to rotate, and the runbook lists all that
a thief keeps.

Paid sessions now [carry the backend's token](../access-tokens.md#sessions-that-a-stolen-edge-cannot-make).

**Open.** None of these was built.

| What | What it would take |
|---|---|
| Lowering | Signed reports would stop an edge speaking for its neighbours, but a small site must be lowered on one edge's word |
| A false timeline | Entries signed by the origins. Edges without a `peer_port` already trust only the shields |
| Drawing newcomers | See `redirects.md`: its refusals cannot be counted against it |
