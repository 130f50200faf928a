# A stolen edge can copy sessions, and under HS256 make them (open)

**Found by** a review of what the manual and the journal admit.

**How it shows.** Until the keys are rotated, a stolen edge can use the paid sessions that it saw from any network, and under HS256 make new ones.

**Cause.** Every edge must accept the others' sessions, and they share one key for that. Under HS256, whoever can check a token can make one.

**Fix.** None is possible under HS256. For copies none was tried: each edge would need a signing key of its own.

**Test.** The known issue `stolen-edge-makes-sessions` in `src/edge/serve/access_control_test.cc`.
