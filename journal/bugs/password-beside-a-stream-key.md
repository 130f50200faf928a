# The password of an RTMP URL reached push's log

**Found by** an independent tester (a model), in `rtmp://venue:PASSWORD@host/live/KEY`.

**The cause.** One regular expression had all forms of a secret. The form for the stream key matched from `rtmp://` on, so the search went on behind the password.

**The fix.** Passwords have a pass of their own. While there, a password with an `@` in it is now hidden up to its last one, where its tail was shown.

**Test.** `MaskedLog.HidesWhatHasTheFormOfASecret` has both cases. I wrote them with the fix, and did not see them fail without it.
