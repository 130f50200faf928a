# Push exited with 0 after a loss

**Found by:** a design review.

**How it showed.** A listed segment that never came, or that the origins stored and never published, left the exit code at 0.

**Cause.** The outcome counted only refused files and the last playlists.

**Fix.** Each listed segment is unsettled until an origin has accepted its file, and then a playlist that lists it. What stays unsettled is counted and named. So are segments that never came, and playlists that push refused.

Reading the text of a 202 was considered and dropped. Origins give 202 only if every listed file that has come is published or stands by, and push knows which have come.

**Test.** `Spooling.*FailsTheOutcome*` and `Spooling.ABackupThatStandsByHasLostNothing`.

**Cost.** A playlist has one reply for all of its entries. So the count can be too high: a refusal for an old segment hides the fate of newer ones until it leaves the window.
