# Two processes of one edge sent playlists backwards

**Found by:** the review of release 5c03064.

**How it showed.** With an edge's replacement started before the old machine was stopped, 43 of 6,558 replies listed less than the one before. The
guarantees called it an assumption.

**Cause.** Both processes took themselves for the session's home, and each listed whatever it had, with no settling.

**Fix.** A random number of the process in the token would have done. But [homes are gone](failover-is-held.md), and the symmetric rules do not ask who
an edge is.

**Test.** `Failover.TwoProcessesOfOneEdgeDoNotGoBackwards`, which got 2 entries after 3 before the fix.

**Cost.** That of the other fix.
