# Segments that a take-down had refused went on air after `allow`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** An encoder ran on under `tidewave push` during a take-down, and got 403. One origin was paused or dead meanwhile, and came back just after `allow`. The new event began with all four refused segments.

**Cause.** An upload was judged by when it reached the leader. The third origin's copies had waited in a socket, or in push's spool.

**Fix.** The ledger notes when a take-down ended. Files and media playlists that their sender had before then get 403 at any origin. A master is still taken, as it may come only once.

**Wrong guesses.** The first attempts to repeat it had no faulty origin. Neither 48 simulated cases nor three real ones showed it. `end` does not have the fault: it takes playlists, and so knows which numbers it has left out.

**Cost.** One more stored time for each channel. An encoder that sends a refused segment again after `allow`, and does not state its age, still gets it published.

**Test.** `RefusedUploads.StayRefusedAtAnOriginThatGetsThemAfterAllow`.
