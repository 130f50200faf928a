# A few slow viewers behind an HTTP/2 proxy lowered the site

**Found by** an independent tester (a model), with HAProxy.

**How it showed.** Twelve of 52 viewers had links of 800 kbit/s, and the edge's link was idle. All 40 others were lowered, and 13 to 39 of 40 newcomers got 503. With HTTP/1.1 to the edge, nobody was.

**Cause.** A segment counts as delivered when its connection's backlog is. That included the streams of other viewers, which the proxy held back by flow control.

**Fix.** A stream whose window is shut is no part of the backlog. In three runs nobody was then lowered or refused, against two runs of two before.

**Not measured:** how soon an edge notices a link that narrows behind such a proxy. It now sees less of each queued segment.

**Test.** `Http2Test.AReplyThatItsReceiverHoldsBackIsNoBacklog`.

## What is left

This is `slow-viewers-behind-http2`. An independent tester (a model) ran the same case ten more times, on busy cores. In seven, 2 to 13 of 40 newcomers were refused, and in one of those, on the busiest cores, all 40 viewers were lowered too.
One refusal's text was read, and it named the link. With HTTP/1.1 to the edge, two runs had no refusal.

The cause is from reading only. The slow stream's own segment is still sampled, and `held_by_receiver` knows only TCP's window, so its wait is laid to the edge's link.
`Http2Test.TheTimeForWhichAStreamIsHeldBackCountsAsItsReceivers` pins that counter, and not the refusals.
