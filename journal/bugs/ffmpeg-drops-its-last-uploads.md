# ffmpeg can lose a short last segment and its end marker

**Found by:** a tester of the fixes to ingest.

**How it showed.** The manual's MPEG-TS options, two variants, a round trip of 40 ms, and input that ends just after a cut. Over HTTP a variant lost its last segment in 4 of 10 runs, and in one of them the end marker too,
so the event stayed live. Over TLS 1.2 it was 3 of 5, and over TLS 1.3 none of 4. With no delay, or a last segment of 1 s, it was none of 4. No lost upload had got a 200.

**Cause.** Probable, as no packets were captured: ffmpeg closes its connection with replies unread, so its own kernel resets it and drops what is unsent. If so, those bytes reach no origin.

**Fix.** None was tried. The manual says so, and gives `tidewave end`.

**Test.** None. It is a race in the sender's kernel, and showed in only some runs.
