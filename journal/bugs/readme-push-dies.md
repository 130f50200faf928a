# The README's push ended with its origin

**Found by:** a developer (a model), in runs of the project's own tests and tools.

**How it showed.** With the README's commands, killing origin-0 stopped the stream for good, though `up` had it back in a second. So it did on 5c03064.

**Cause.** The push went to one origin, and ffmpeg's HLS muxer exited after its connections were refused, in spite of `-ignore_io_errors`. The manual's remedy, one name with
three addresses, does not exist on one machine.

**Fix.** The README pushes to all three origins, with the command that the encoders page already called the safest. That page now says that ffmpeg can exit.

**Test.** `manual.test.mjs`, "the README's commands": hls.js plays on while each origin and shield is killed in turn.

**Cost.** The first stream is fMP4, and takes three times the upload.
