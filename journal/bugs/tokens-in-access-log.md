# Whole tokens reached the access log

**Found by:** the review of release 5c03064.

**How it showed.** A client that percent-encoded the `/` or `?` after a session or access token had all of it logged.

**Cause.** A long part of a path lost only its last 26 characters, which are the signature only if nothing follows it.

**Fix.** A part that is long enough to hold a token keeps only its first 26, which end before any signature begins. That needs no
parsing, so it also holds for a path that parses but has something added to its token.

**Test.** `AccessLog.HoldsNoTokenWhateverAClientPutsAroundIt`.

**Cost.** `path` shows less of a session's token, and of a channel's name of over 52 characters. `session` still has the id.
