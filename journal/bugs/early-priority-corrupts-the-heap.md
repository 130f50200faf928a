# One HTTP/2 client could corrupt the heap of an edge or a router

**How it showed.** An independent tester (a model) sent a `PRIORITY_UPDATE` frame before each request, as section 7 of RFC 9218 allows. One write of 110 such requests ended an edge or a router with SIGSEGV in 7 of 7 runs.
It needed no session. 0.3.0 and 0.4.0 die of it too.

**Cause.** We had nghttp2 act on those frames. Debian 12's 1.52.0 then makes an idle stream, and leaves it on its list of idle streams when the request opens it. The stream is freed at its end, and the next such frame writes to it.

**Why no test saw it.** AddressSanitizer checks only code that it compiled, so a fuzzer that links the system's nghttp2 was blind to the write. `SwappedArena` also hides the bounds of a session's first blocks from any checker.

| Option | Verdict |
|---|---|
| Require a later nghttp2 | No: Debian 12 has none |
| Take the frame ourselves, and apply it only to open streams | Not built. It needs a parser of our own for structured fields, facing the Internet, for a hint |
| Ignore the frame | **Chosen.** The RFC makes every priority signal a suggestion, and the `Priority` header still counts |

**Tests.** `Http2Test.APriorityMayComeBeforeItsRequest` failed without the fix. Three suites now also run under Valgrind in `make test`, as `net.valgrind.*`:

- `HostileFrames` sends 28 frames, of every type, in 12 states of a stream, and then random runs of them, with the arena and without it. Without the fix, both tests pass when run plainly, and Valgrind reports the write in each.
- `HostileTls` garbles the hello, the rest of the handshake or the first request, under TLS 1.2 and 1.3, with and without resumption. It found nothing.
- `HostileDns` garbles a name server's replies. It found nothing.

**Cost.** A client cannot change the priority of a request that it has sent. The three suites take about 40 s of one core.
