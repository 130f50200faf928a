# The checksum of an empty ingest key was accepted

**Found by:** the review of release 5c03064.

**How it showed.** The manual's command with `$KEY` unset gives the checksum of nothing. An empty password could then upload.

**Cause.** Only the checksum's form was checked.

**Fix.** The file is refused if `ingest_key_sha256` lists the checksum of nothing, or of the lone line feed that `echo` gives.

**Test.** `safe-defaults.test.mjs`, "the checksum of an empty ingest key is refused".
