# A stopping edge missed new connections

**Found by** the test of `tidewave restart` in `tests/end_to_end/direct-transport.test.mjs`, which failed 3 of 30 runs on a busy machine.

**How it showed.** An edge with several loops stopped 50 ms after the order, where it promises a second. Downloads under way ended with "socket hang up" or "aborted".

**Cause.** The edge waits until its gauge of connections is 0, but refreshed only the first loop's part. The other loops publish theirs every 0.5 s, so what they had accepted since then did not count. 0.4.0 has the same code.

**Wrong guess:** the direct transport, its broker or the kept ports. That test merely has two loops and few, short connections. A busy edge's gauge is never 0.

**Fix.** Every loop publishes its count before each decision, and by then it has stopped listening.

**Test.** "a stopping edge waits for a connection…" in `tests/end_to_end/stopping-edge.test.mjs`. Without the fix, its connection was closed after 53 ms.
