# The manual's SRT and RTMP recipes put any stranger on air

**Found by:** a reading of the manual by a model.

**How it showed.** As printed, both listened on every address with no secret. A sentence further down warned of it.

**Cause.** ffmpeg checks no stream key.

**Fix.** The SRT recipe does not run without a passphrase. The RTMP one listens on loopback, for a tunnel.

**Test.** The SRT sender in `push.test.mjs`, which runs the recipe as printed, now follows a stranger who must be refused.

**Cost.** Senders need the passphrase, or a tunnel.
