# `ingest.token` broke encoders after a rotation, and did not count after an edit

**Found by:** the review of release 5c03064.

**How it showed.** After `rotate ingest` the file had two lines, so `$(cat ...)` made every upload malformed, and nothing said so.
A token that was replaced by hand stayed valid through `export` and `reload`.

**Cause.** One file was both the packagers' token and the list of those that count, and only `rotate` derived the checksums. The
port's own refusals were counted nowhere.

**Fix.** `ingest.token` has one line. During a rotation `ingest.tokens` has the list, which is void once the token has been
replaced by hand. `export` derives the checksums, and `check`, `reload`, `rotate` and `status` fail on a mismatch. Requests that
the packagers' ports cannot read, and failed handshakes, show in `status`, the log and the metric. A sender that just leaves does
not.

**Test.** `keys.test.mjs`: "always holds one token", "an earlier release began" and "cannot read".

**Cost.** Checksums that were edited by hand are overwritten by `export`.
