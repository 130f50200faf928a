# A pause cut a body after `Connection: close`

**Found by:** an independent tester (a model) of the caches.

**How it showed.** A viewer paused for 6 s, and got 290,443 of 400,000 bytes.

**Cause.** Once the kernel had the whole reply, the connection had 2 s, and then discarded what was undelivered. An idle connection did the same where its limit is short, as on a crowded edge.

**Fix.** While the kernel holds part of a reply, `send_silence` applies.

**Tests.** `ServerTest.APauseDoesNotCut*`.

**Cost.** A client that has vanished with a reply unacknowledged keeps its descriptor for 30 to 60 s.
