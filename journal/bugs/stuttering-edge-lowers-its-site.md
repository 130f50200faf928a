# An edge that only stuttered lowered its site

**Found by:** the check from outside.

**How it showed.** In a check from outside, one edge with few viewers was paused and resumed again and again, and its site fell to the lowest rendition.
In simulation that happened in 48 of 200 runs. Two real rehearsals with a stutter of 900 ms a second did not show it.

**Cause.** From the second pause on, stopped time counts as busy, since a quota that cannot be read shows in no other way. The edge then seems to have exactly as many
places as viewers, and noise made that a shortfall.

**Fix.** An overloaded loop never rests. One that has had a long pause, but was mostly idle within its last three ticks, has caught up. It still refuses newcomers
and moves viewers, but does not ask for a ceiling for the processor's sake. Fewer bytes would not shorten its pauses.

**Test.** The case `stutter` of `simulate_overload`: none of 1,000 is lowered.

**Cost.** Real overload within 4 s of a pause is reported up to two ticks later. An edge that runs for less than a tick at a time still counts as overloaded.

**A second fix.** A second reader saw 2 of about 60 real runs lowered by such an edge with a handful of viewers. Below 6.4 MB/s an edge's time is mostly that of its idle loops, which lowering does not
save, so it no longer asks for a ceiling for its processor's sake. The case `stutter-briefly` was lowered in 201 of 1,000 seeds before, and in none after. Those real runs were not played again.
