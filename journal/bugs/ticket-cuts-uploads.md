# ffmpeg lost segments and its end marker over HTTPS

**Found by:** a tester of the packagers.

**How it showed.** Stock ffmpeg, straight to an origin's `tls_port`, with no fault. Without `-http_persistent`, 15 to 19 of 24 segments were lost on busy cores and 2 of 24
on idle ones. With the manual's options, a short last segment was lost in 3 of 8 runs and the end marker in 6 of 14. Over HTTP and TLS 1.2 nothing was lost.

**Cause.** In TLS 1.3 a server sends its session ticket after the handshake. ffmpeg writes its upload and closes without reading. A socket that is closed with unread
bytes is reset, and its kernel drops what it has not sent yet. Our own test over HTTPS passed because its segments fit into the first packets.

**Fix.** An origin's port for packagers gives no tickets, so it sends nothing between the handshake and the reply. Ports for viewers keep theirs.

**Test.** "is sent nothing between a TLS 1.3 handshake and the reply" in `tests/end_to_end/ffmpeg.test.mjs`. The loss itself is a race, so the test demands the absence of its cause.

**Cost.** A packager cannot resume a TLS session, so each new connection is a full handshake. ffmpeg never resumed one.
