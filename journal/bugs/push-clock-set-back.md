# A clock that was set back kept push off the air

**Found by:** a design review.

**How it showed.** Push restarted with an earlier clock, and nothing of its first minute was published.

**Cause.** Runs were numbered by the wall clock alone, and origins pass over a run with a lower number than the last.

**Fix.** Push asks the origins for the source's highest number as it starts, and numbers its runs above that. It waits for two answers, or 250 ms after the first. The encoder does not wait, so a run has a local id until then.

Keeping the last number in a file was rejected: a replaced machine has no such file.

**Test.** `Spooling.APushWhoseClockWasSetBackGoesOnAirAtOnce`.

**Cost.** One GET to each origin at the start, and a header on its reply. If the only origin in reach is behind, or of an older release, the clock decides as before.
