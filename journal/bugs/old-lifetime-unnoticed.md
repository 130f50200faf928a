# `status` missed a node with an old `session_lifetime`

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed.** An edge that had missed a lower `session_lifetime` went on making long sessions, which outlast a revocation. `status` was not critical.

**Cause.** The checksum of a node's access rules left that setting out, and `lease` and `web_origins` too.

**Fix.** It covers them. A node of another release on the same file is not held to differ.

**Test.** `AccessRevision.CoversHowLongAndFromWhichPagesViewersMayWatch`.

**Cost.** None.
