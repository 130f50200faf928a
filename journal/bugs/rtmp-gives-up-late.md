# Bug: the RTMP recipe gave up after 10 s, not 5

**Found by** an independent tester (a model) of the clients. A sender hung, and the port stayed closed for twice as long as the manual said.

**Cause.** ffmpeg seems to wait out `-rw_timeout` twice.

**Fix.** The manual says 10 s. This was checked by hand, with a paused sender, and has no test.

**What failed.** Half the timeout gave 5.3 s, but then a pause of 3.5 s damaged the stream and lost a frame.
