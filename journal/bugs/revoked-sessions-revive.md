# A revoked session came back when `session_lifetime` was raised again

**Found by:** a design review.

**How it showed.** Lower `session_lifetime`, revoke, wait 70 s and raise it: the revoked session got 200.

**Cause.** A revocation lasted for the lifetime in force, but a session was shortened only while the setting stayed low.

**Fix.** The leader notes in the log for how long each channel's sessions can last, and the log keeps until when those of earlier settings can. A revocation with no length of its own is extended to that where it is applied. The span includes the `lease`, as a cut-off edge begins sessions for that long.
Edges cannot do it alone: once the setting is back, nothing tells them that it was ever lower. Revoking for the longest lifetime allowed, a year, would fill the list. The note is a new field of `Revoke`, and no new kind of entry, which caches of 0.3.0 could not read.

**Test.** `SpanKeeper.ARevocationOutlastsSessionsFromBeforeTheLifetimeWasLowered`.

**Cost.** Revocations last longer by the `lease`, 30 minutes by default. Their entries name each key twice.
