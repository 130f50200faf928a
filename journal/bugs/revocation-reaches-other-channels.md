# One channel's key revoked another's viewers

**Found by:** an independent tester (a model) of access.

**How it showed.** Worked-out session ids, posted for one channel, shut out an account of another. Ids could also be revoked at only half the stated rate.

**Cause.** An id's key was a checksum that can be inverted, and each id made two keys.

**Fix.** An id is revoked by the key of its text, which goes through SHA-256 as a `sid` does. Edges look under both keys, so stored revocations still hold.

**Test.** `PaidChannel.AnIdRevokesItsSessionAndCannotBeAimedAtAKey`.

**Cost.** One SHA-256 for each request while any revocation is in force, which was not timed. An edge of 0.3.0 misses ids that a newer origin revokes.
