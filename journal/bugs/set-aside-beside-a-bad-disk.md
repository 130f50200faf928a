# Beside a bad disk, an origin that returned was set aside by its own vote

**How it showed.** An independent tester (a model) made B's disk read-only while no channel existed, and stopped C for 13 s. When C was back, A and C were sound, but nothing was published. A's `/readyz` said 200.

**Cause.** A proposed to set C aside, with B as its partner. B could not store its vote, so the entry waited until C returned and accepted it. From then on every entry needed B.

**A wrong guess.** Asking B whether it can vote is not enough. With no entry to store, B has not yet found out.

**Fix.** An origin that has lost a peer writes its journal each second until that peer is back or set aside. It reports the loss, or proposes the entry, only within 2 s of a write that succeeded. An origin is not ready while no partner can store a vote.
No message or entry has changed.

**Test.** `BadJournalDisk.NobodyIsSetAside*`, with the bad disk at a follower and at the leader, failed without the fix.

**What is left.** A disk that fails between that write and the vote has the same effect as one that fails just after it, which is the known price of setting an origin aside.
