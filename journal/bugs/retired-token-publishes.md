# A retired ingest token still published what was waiting

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed.** A cut-off origin held a playlist with an end marker. The token was retired, the link came back, and the playlist ended the event.

**Cause.** Before each submission the key was checked again only if the stored settings had changed, and not after a reload.

**Fix.** It is checked before every submission.
That left submissions from before the reload, in messages that came late. Calling them back cannot be exact, as a message may be on its way.
So a submission now names its key by a checksum, and the leader refuses a key that one of its own reloads has retired.
Judging by the leader's present keys alone would refuse a new key until the leader too has reloaded. A leader that has restarted since the retirement does not know of it.
The tests still failed then, and the guess about late messages had been wrong for them: their cut-off origin was the leader, and its own proposal was committed once the link returned. So a reload that changes keys also commits an entry, which takes that proposal's place.

**Test.** `RetiredToken.*`. The two that were expected to fail reloaded only the cut-off origin, so the other two still took the token from anybody. Their cut was also one-way, so the others could hear of the master before the retirement.
They now cut both ways, assert that nothing is published by then, and reload all three, as `rotate --retire` does. `IsNotOneThatTheLeaderStillTakes` is their control.

**Cost.** One SHA-256 of the key, and 32 bytes, for each submission. Not timed.
