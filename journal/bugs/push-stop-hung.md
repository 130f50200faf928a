# Push did not stop while its feed was silent

**Found by:** an independent tester (a model) of ingest.

**How it showed.** 60 s after SIGTERM, push still waited for an ffmpeg whose UDP feed had stopped.

**Cause.** ffmpeg leaves a blocked read only at a second signal. Push sent one, and waited with no deadline.

**Fix.** A second SIGTERM follows after 10 s, and SIGKILL 5 s later. The second also cuts ffmpeg's uploads, so it must not come while a busy encoder is still flushing.

**Test.** "a stop gives an encoder a second signal, and then kills it" in `push.test.mjs`.

**Cost.** An encoder has 15 s to stop.
