# A few slow viewers behind an HTTP/2 proxy lowered the site

**Found by** an independent tester (a model), with HAProxy.

**How it showed.** Twelve of 52 viewers had links of 800 kbit/s, and the edge's link was idle. All 40 others were lowered, and 13 to 39 of 40 newcomers got 503. With HTTP/1.1 to the edge, nobody was.

**Cause.** A segment counts as delivered when its connection's backlog is. That included the streams of other viewers, which the proxy held back by flow control.

**Fix.** A stream whose window is shut is no part of the backlog. In three runs nobody was then lowered or refused, against two runs of two before.

**Not measured:** how soon an edge notices a link that narrows behind such a proxy. It now sees less of each queued segment.

**Test.** `Http2Test.AReplyThatItsReceiverHoldsBackIsNoBacklog`.
