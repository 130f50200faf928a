# A range that was still to come began too early

**Found** by an independent tester (a model) of playback, and by one that recorded requests. One of 6 s had 34.

**Cause.** `start` was moved back so that a player had enough to begin with.

**Fix.** The newcomer waits instead, up to 8 s, and gets 404 if the range has still not begun.

**Test.** `Sealed.ARangeThatIsStillToComeNeverBeginsEarly`. It replaces a line that expected the early start.
