# Strangers on `control_port` took the descriptors kept for files

**Found by:** the review of release 5c03064.

**How it showed.** With a limit of 1,024, silent connections to two origins left no descriptor for the journal or for objects. An upload
got 503, and the stream stopped for 9 s.

**Cause.** The admin and control ports may use the reserve, and the server read that as no limit at all.

**Fix.** Each holds a sixteenth of the allowed connections, or an eighth of the reserve when those are used up. To make room it closes the
oldest that has asked nothing, or else an idle one, so a flood does not lock the operator out. It does that once a round, so that a new
connection is read before it can be the oldest.

On viewers' and packagers' ports, connections that have asked nothing get half of the descriptors. Beyond that, those awaited for 2 s are
closed, and from 90% no more are accepted, which leaves the rest to the ports for other nodes. A hard stop at half was considered and
dropped: it would halve what a flood needs to block a port, and hold up a real crowd. Time in the server's own queue is not held against a client.

A second reader found the ports for other nodes left out. The same flood on two origins' `peer_port` held a packager's new connection for 4.5 s. They now have the same share.
And one refused request took a connection out of the share, so on viewers' and packagers' ports it now stays there until it shows a session or has an upload accepted. While its request is held it does not count.

**Tests.** `Strangers.TakeOnlyASmallPartOfTheReserveAndDoNotKeepTheOperatorOut` held 191 of 200 descriptors before.
`Strangers.WhoSayNothingLeaveDescriptorsToTheOtherPorts` held all 150 that were allowed, and so did its twins for a port for nodes and for strangers who ask.

**Not covered.** A flood that fills a control port's share within one round trip can close the operator's handshake. Without mutual TLS, a connection to a port
for nodes that asks once and falls silent is closed after 4 s from 90%, as before.
