# `take-down` counted an edge behind a rejecting firewall as confirmed

**Found by:** an independent tester (a model) of the core.

**How it showed.** An edge was cut off by a rule that rejects connections. `take-down` said that every running edge had confirmed, and that edge served on. `revoke` and `blackout` share the code.

**Cause.** A refused connection was taken as proof that the edge was stopped.

**Fix.** Such an edge is named as not confirmed, with what that means if it is stopped.

**Test.** The orders in `lease.test.mjs`, which had demanded that a killed edge goes unnamed.

**Cost.** Edges that really are stopped are named too.
