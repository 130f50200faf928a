# Sixteen HTTP/2 connections stalled every viewer of a loop

**Found by:** the review of release 5c03064.

**How it showed.** A client put one 4 KB header in the HPACK table and named it 16,000 times in each head. At 10 Mbit/s, with no session,
segments took 8 to 10 s to reach a playing viewer.

**Cause.** Fields were accepted past the limit, and in trailers, and nghttp2 checks each anew. More widely, a turn was eight reads however
long they took, and strangers shared one queue with viewers. Forged EdDSA tokens or smaller heads used the same opening.

**Fix.** A head or trailers that decode to four times the limit close the connection. For the kind, turns are timed until the connection
shows a session, or an upload's credential. A turn ends after 1 ms. After 2 ms in all the connection waits in a queue that gets spare time,
or an eighth while viewers, handshakes or newcomers wait on any port of the loop. It earns back 1 ms a second. The turn in which it becomes
costly is charged to the handshakes' share, or connecting again would buy a long turn each time. The time counts as spent on connecting.

Ports for other nodes are left out, as are trusted proxies. An accepted upload counts only on an origin: an edge takes a small body from anybody.

**Tests.** `Http2Test.ClosesAConnectionThatNamesOneLargeFieldOverAndOver`. In `Strangers.WhoCostMuch...`, 64 costly requests went before one
viewer's, and 320 among 40 viewers of another port or 40 newcomers.

**Cost.** Two or three readings of the clock in each turn of a connection without a session. An unlisted proxy in front of a router yields to other clients.

**Not covered.** A client that has a session is limited by its session's share of requests, not by time.
