# An edge that closed its port cut HTTP/2 bodies

**Found by** an independent tester (a model) of the core.

**How it showed.** An edge that had lost its parents closed its port. Viewers who were taking a cached segment, and had a playlist request open on the same connection, got part of a body.

**Cause.** Such an edge drops the requests that it holds, by closing their connections. An HTTP/2 connection went by its oldest stream, so it counted as only waiting.

**Fix.** A connection that winds down counts as sending while any stream is. It then ends as others do, by closing its output and waiting for the client.
A plain close was not enough: a client's next `WINDOW_UPDATE` makes the kernel drop what it has yet to deliver. An idle connection had that fault too, and now waits if the kernel holds anything.

**Test.** `Http2Test.AClosedPortThatDropsARequestFinishesTheReplyBesideIt`.
