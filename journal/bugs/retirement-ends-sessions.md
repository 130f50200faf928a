# The runbook's rotation of `entry` threw out every paying viewer

**Found by:** two independent testers (models), of access control and of the operator's tools.

**How it showed.** After `rotate entry`, the wait for tokens to expire and `--retire`, 10 of 10 playing viewers got 403, with no warning.

**Cause.** Since 0.3.0 a session carries its token as proof, and edges checked that against the keys in force. The runbook was written for HS256.

**Fix.** `--retire` keeps the old public key in `entry.keys`, with the time. It starts no session, and proves older ones for at most one `session_lifetime` from then. `--end-sessions` drops it.
The line is a comment, as 0.3.0 would take any other line for an HS256 secret, made of public text. Telling operators to wait a whole lifetime was rejected: the old key would admit viewers for a day longer.

**Test.** `PaidChannel.ARetiredKeyProvesSessionsForOneLifetimeAndBeginsNone`. The rotation in `paid-access.test.mjs` had demanded the 403, and now demands it after `--end-sessions`.

**Cost.** Such a session takes one more signature check at each edge, for each later key. Not timed.
