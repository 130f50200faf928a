# What a stolen edge can do, and keeps

**Found by:** the review of release 5c03064.

**How it shows.** `tests/known_issues/stolen-edge.test.mjs`. An edge's folder makes sessions for a paid channel that other edges
serve, also after `rekey`. Until the reload, one edge can lower its site, and as a relay it can give its cell a false timeline.

**Closed.** Its earlier certificates and the tokens of orders no longer outlive `rekey`. A node that missed the revocation or a
retired key is critical in `status`. `rekey` now names the shared keys that are left to rotate, and the runbook lists all that
a thief keeps.

**Open.** None of these was built.

| What | What it would take |
|---|---|
| Sessions before the theft is noticed | Impossible while each edge admits by itself: whatever lets it admit, lets the thief. Carrying the signed access token in every URL would stop that, at a public-key check for each failover, and is a new token format |
| Sessions after `rekey` | A key for each edge, and every edge knowing all public halves. Revoking one would end the honest sessions that began there. Rotating by itself in `rekey` would end all sessions in the middle of an event, so that stays the operator's choice |
| Lowering | Signed reports would stop an edge speaking for its neighbours, but a small site must be lowered on one edge's word |
| A false timeline | Entries signed by the origins. Edges without a `peer_port` already trust only the shields |
| Drawing newcomers | See `redirects.md`: its refusals cannot be counted against it |
