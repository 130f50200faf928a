# One session took all of an edge's connections

**Found by:** an independent tester (a model) of the caches.

**How it showed.** With 4,096 descriptors, one session reloaded its playlist on 3,096 connections. Nobody else got an answer.

**Cause.** Any connection that had shown a session was safe, and the server then stopped accepting.

**Fix.** Each loop counts a session's connections, and marks those beyond eight. From 90% of the descriptors they count as strangers', which make room for newcomers. A trusted proxy's are exempt.

**Tests.** `Pacing.ASessionsConnectionsBeyondEight*`, `Strangers.SurplusConnections*`.

**Not chosen.** Treating them as strangers at all times would slow a load test with one session on an idle edge.

**Left.** A client with hundreds of sessions is limited only by admission.
