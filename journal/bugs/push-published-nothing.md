# Push exited with 0 when nothing was published

**Found by:** an independent tester (a model).

**How it showed.** An encoder that sent only an MPD, a master or segments ended well, and push printed nothing.

**Cause.** The exit code counted listed segments that were lost. With none listed, none was lost.

**Fix.** Exit code 0 now needs a segment that an origin has confirmed. While no playlist lists one, push says what it has got, after 15 s and then at doubling intervals.

**Test.** `Receiving.AnEncoderThatListsNoSegmentIsReported`, and "an encoder that sends only DASH fails" in `push.test.mjs`.

**Cost.** A listener that is stopped before any sender came exits with 1.
