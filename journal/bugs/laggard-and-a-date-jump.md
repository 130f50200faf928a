# A rendition that lagged over a jump of the dates got other discontinuity numbers for good

Found by: a tester of packagers and players.

**How it showed.** Audio came a steady 9 s after the video, and the dates jumped at a discontinuity 6 s into the run. The audio began at discontinuity number 1 and stayed one ahead. Both got discontinuities that were never sent.

**Cause.** A rendition's first date was compared with the leader's newest, across the jump. That put it at the live end. Its own jump later looked like a time that it had been away.

**Fix.** `end_by_history` places it by the row or cell that has its date and its count of discontinuities. A jump at a discontinuity is no absence if the playlists kept their pace.

**Test.** `Alignment.ARenditionMayLagFromTheStartOverDatesThatJump`, with five jumps, two lags and two cuts.

**Cost.** None.
