# A stranger could put a terminal control into `tidewave status`

**Found by:** the review of release 5c03064.

**How it showed.** A refused upload with U+009B in its path was printed as it came.

**Cause.** Only controls of one byte were replaced.

**Fix.** U+0080 to U+009F are replaced too, and `--json` escapes all that is not ASCII.

**Test.** `Terminal.GetsNoControlCharacterFromStatus`.
