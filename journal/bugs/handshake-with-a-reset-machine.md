# A node that hung and was then reset stayed unreachable for 30 s

**Found by:** a tester of the core.

**How it showed.** Under mutual TLS a shield hung for 8 s, and its machine vanished without a packet and came back. It was ready at once, but no edge could use it. When the other shield was then killed,
36 of 78 fetches missed the 4 s, and the worst took 14.6 s. An origin that went through the same needed 19.4 s to join.

**Cause.** A hung process's kernel accepts connections and acknowledges the first message of a handshake. That took both of each caller's handshakes, which are kept for 30 s so that a slow peer is not sent more.
Nothing was in flight on them, so the new kernel never said that it did not know them.

**Fix.** A handshake that has lasted 1.5 s has the kernel probe the peer's machine every second. That costs a slow peer's process nothing, as a third handshake would.
The same runs now have 0 of 78 late, the worst at 0.7 s, and the origin joins in 0.7 s.

**Test.** `TlsTransportTest.ReachesAPeerThatHungInBothHandshakesAndWasReset`, which needs `CAP_NET_ADMIN`. It took 30 s without the fix.

**Cost.** Such a connection goes on probing for as long as it lives, in each second that it is idle.
