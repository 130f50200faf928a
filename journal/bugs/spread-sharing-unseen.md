# A shared session with one address at each edge is not reported (open)

**Found by** a review of what the manual and the journal admit.

**How it shows.** `status` misses a shared session that has only one address at each edge.

**Cause.** An edge reports only the sessions that it has itself seen at several addresses.

**Fix.** None was tried. Edges would have to report every session, or a sample that they agree on and change in turn. Reporting only paid sessions that are seen outside their first network was considered, but roaming viewers would fill that list.

**Test.** The known issue `spread-sharing-unseen` in `src/edge/auth/client_table_test.cc`.
