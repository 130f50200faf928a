# A stolen host stayed a parent after `rekey` and a reload

**Found by:** the review of release 5c03064.

**How it showed.** The thief showed its certificate, and withheld the handshake's last byte until after the reload. The connection then
joined the pool for good: an edge made 250 calls in 12 s to a revoked shield.

**Cause.** The pool retired idle and running connections, but not dials, and revocation is checked when the certificate arrives.

**Fix.** Retiring drops the dials too, and dials again for the calls that wait. A call that is under way at the reload still gets its reply.

Without mutual TLS nothing shows who answers, so no change of keys can shut out a host that others call. A signed reply would not do
either, as nothing binds it to the connection. Such a host must be removed or replaced.

The first case without mutual TLS no longer runs, as `rekey` refuses it. A copy that then used `remove` saw no call to the host after the reload.

**Test.** `StolenHost.AHandshakeThatItKeepsUnfinishedDoesNotOutliveItsRevocation`.

**Cost.** One more handshake for each dial that a reload interrupts.
