# A needless escape changed what a URL meant

**Found by** an independent tester (a model), whose access token with `%2E` for its dots got 403.

**Cause.** Handlers compared paths and query values as they were sent. RFC 3986 lets any client or proxy escape a letter, a digit or one of `-._~`. The first fix decoded `entry` alone, and left `ticket`, `grant`, `via`, `_HLS_msn`, `site`, every parameter's name and every path.

**Fix.** The server decodes those escapes once, for HTTP/1.1 and HTTP/2, before any handler sees the target. All that Tidewave writes into URLs and later compares consists of such characters. Values that may hold others, such as times, are still decoded where they are read.
A target with a malformed escape is left alone, as `%%34%31` would otherwise be decoded twice at ingest.

**Not chosen.** Decoding in `Request::query` copies every value, and misses names, paths, and the code that strips a grant from a redirect.

**Tests.** `src/net/http/target_test.cc`, and the last test of `tests/end_to_end/cautions.test.mjs`.

**Cost.** One search for `%` in each target. It was not measured.
