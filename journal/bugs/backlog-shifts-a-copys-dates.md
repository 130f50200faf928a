# A backlog put audio a segment off its video

**Found by** `simulate_ingest`, in `numbered/outage` 82000445.

**Cause.** Each origin's copy may have its own clock. Two first playlists that begin at the same time, by their arrival and length, were taken to show the difference.
After an outage both windows had slid, by different numbers, and one was a late repeat. One origin's dates were then moved by 2 s.

**Fix.** The playlists must begin at the same number too. Otherwise the copy waits for an entry that both origins have had.

**Test.** `BroadcastsThatWentWrong.HaveNoFinding`.

**Cost.** That wait, of up to 2.5 s.
