# Playing by time listed what was about to expire

**Found** by an independent tester (a model) of playback. `start=0` gave 404s for listed segments, and `save` exited with 0 without a beginning that had expired.

**Cause.** A range went back to the oldest slot, and nothing recorded that any had expired.

**Fix.** A player begins no further back than `playable_for()`. The event notes how far it has expired, the master tells `save`, and that exits with 1.

**Test.** `Sealed.AStartOverStaysAheadOfExpiryAndASaverLearnsWhatHasExpired`.
