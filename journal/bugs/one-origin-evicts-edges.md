# One faulty origin evicted live edges

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed.** One shield took no calls, and one origin did not hear the other. It evicted every joined edge, and their expired token was then revoked.

**Cause.** Each origin acted on what it alone heard.

**Fix.** An origin records whom it does not hear, and takes that back when it does. The second origin evicts. At first a restarted origin counted a whole lease before it agreed, which failed `LeasesPauseWithoutAQuorumAndJoinsWaitForOne`. It now agrees after 3 s, if it has never heard that edge. Pausing leases whenever one shield is missing would have kept dead edges for good.

**Test.** `Joining.OneOriginThatDoesNotHearAnEdgeCannotEvictIt`.

**Cost.** Two entries for a departure, and up to half a second more.
