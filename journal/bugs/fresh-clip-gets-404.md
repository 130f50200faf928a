# A fresh clip's playlist got 404

**Found** by an independent tester (a model) that recorded clients' requests. Its master had given 200.

**Cause.** The master counted slots that were not yet released, and the playlist did not.

**Fix.** A playlist that may yet list something is waited for.

**Test.** `Clips.AreOverOnlyWhenSoundThatLagsHasCome` and `Lease.APlaylistThatLagsBehindItsRangeIsWaitedFor`.
