# `restart` gave up on an origin that was still reading its folder

**Found by:** a tester of the operator's tools.

**How it showed.** With `scrub_rate = "1MiB"` and 108 MB stored, `restart` failed at origin-0 with "still lacks copies of segments", and did so again when repeated. The other two were never reached.

**Cause.** A starting origin counts each file as missing until it has read it, and the command waited a fixed 90 s. The waits for the other two origins (30 s) and for a replaced one (5 min) were fixed too.

**Fix.** All three waits begin again if missing copies are what holds them up, and the count has fallen: below its peak in the first period, and below every earlier period's end afterwards.
The command prints the count each time. Counting any fall between two reports was rejected, since a count that wavers would hold the command for ever.

**Test.** `Waiting.GoesOnPastItsLimitWhileAnOriginGainsCopies`, and `Waiting.EndsIfTheCountWaversOrSomethingElseIsAmiss` for the other side. The tester's case now restarts all three, 2 of 2 times, in about 305 s each.

**Cost.** An origin that gains some copies and then sticks fails the command up to one period later than it stuck. One whose lost files only expire holds it until they have.
