# A blocking reload got no answer under a long target duration

**Found by:** a tester of packagers and players.

**How it showed.** With a target of 45 s and a paused stream, `_HLS_msn` had its connection closed after 120 s.

**Cause.** It waits for three target durations, and the server gives any handler two minutes.

**Fix.** It waits for 100 s at most, and then gives the last playlist. Raising the server's limit would not do, as a packager's target can be an hour.

**Test.** `Blocking.EndsBeforeTheServerGivesUpHoweverLongTheTargetDuration`.

**Cost.** Above a target of 33 s, a reload can return before three targets are over.
