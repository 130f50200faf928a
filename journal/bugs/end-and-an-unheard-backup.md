# `end` did not hold against a backup that no origin had heard

Found by: a tester of the operator's tools.

**How it showed.** A backup began 8 s before `tidewave end`, with its link down. The link came back 16 s after it, and the backup opened a new event.

**Cause.** A run that was first heard after the end was barred only if the media in its playlist reached back to the end. A window slides.

**Fix.** `began_before_the_end`. A first playlist of three or more segments, whose oldest was never uploaded, is from a packager that was cut off.
It is barred unless its numbers are too low to be from before the end.

A tester of the fixes to ingest then got past it with a discontinuity in the window, and by restarting the main first. A discontinuity now passes for a restart only if the source has been heard before.
And the rule holds during a new event, for an hour after the end, until that source has restarted.

| Not used | Why |
|---|---|
| `START` in the URL | It need only grow. As a time it would be the encoder's wall clock, which may be wrong |
| The numbers alone | They may come from a clock, and some packagers list several segments in their first playlist. Each of their restarts would be refused |

**What cannot be known.** A packager that kept its requests, and sends them in order when its link is back, sends what a restart does that is faster than real time.

**Tests.** `Takeovers.AnEndHoldsAgainstABackupThatHadNeverBeenHeard`, which failed before, and `ARestartAfterAnEndMayLoseItsFirstRequestsOrListSeveralSegmentsAtOnce`.

**Cost.** After an operator's end, a restart that numbers from a clock and loses its first two segments and playlists is refused until `tidewave allow`.
