# DASH lost the start of an ad break

**Found by** an independent tester (a model), on real processes.

**How it showed.** An MPD had only the end of a break whose date range had both `SCTE35-OUT` and `SCTE35-IN`. The same happened to a break that was announced ahead, if a restart skipped its first moment.

**Cause.** The `OUT` beside an `IN` was always taken for a repeat. An announced cue was due only in a slot that held its date.

**Fix.** From level 3 on, such an `OUT` counts like any other, and the rule for a range that is stated again removes true repeats. A slot also takes the announced cues of the dates that its track has skipped before it.

**Test.** `MpdCues.*`.

**Cost.** None.
