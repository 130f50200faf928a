# Bug: the RTMP recipe gave up after 10 s, not 5

**Found by** an independent tester (a model) of the clients. A sender hung, and the port stayed closed for twice as long as the manual said.

**Cause.** ffmpeg seems to wait out `-rw_timeout` twice.

**Fix.** The recipe has half the timeout. It was checked by hand, with a paused sender, and has no test.
