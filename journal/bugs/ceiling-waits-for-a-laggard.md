# A ceiling froze the top playlist while the lowest variant lagged

Found by: a tester of the core.

**How it showed.** The lower of two dated variants was 10 s behind, which ingest allows. After a ceiling the top playlist stood still for 10.2 s, in 2 of 2 runs.

**Cause.** A lowered number is listed once both tracks have it. Only a variant whose place was in doubt was passed over, and one with dates never is.

**Fix.** In format 4 a variant is passed over while its last slot came, or its next is overdue, more than 3 s after the lowered variant's own. The choice is made again whenever a slot changes that,
so it also covers one that falls behind under a ceiling, and one that catches up. It reads only the timeline, so all edges agree.

A second tester paused the lowest variant, and let it go on 20 s behind. Its stand-ins had counted as timely, and the top playlist stood still for 19 s. So one whose last two slots are not its own is passed over too.

**Test.** `Splicing.DoesNotWaitFor*`, `Splicing.PassesOverAVariantThatLags*` and `Splicing.LeavesAVariantThatFallsBehind*`.

**Cost.** The site is lowered less, or not at all, meanwhile. `tidewave status` says so. Numbers that were published before the lag showed still wait for it.
