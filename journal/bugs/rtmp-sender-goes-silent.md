# The RTMP recipe stayed off the air after a sender went silent

**Found by** an independent tester (a model) of the clients.

**How it showed.** A sender stopped without closing its connection. New senders were refused for the 48 s that it was watched.

**Cause.** ffmpeg closes its port once it has a sender, and the recipe gave its reads no timeout.

**Fix.** The recipe has `-rw_timeout 5000000`.

**Test.** The tester's script, which takes the input from the manual, passes. The project has no test of it.

**Cost.** A sender that pauses for 5 s has to connect again.
