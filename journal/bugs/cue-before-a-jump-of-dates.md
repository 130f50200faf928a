# DASH ends a break too early after a jump of dates

**Found by** an independent tester (a model), on real processes. It is open, and older than the fixes to ad cues.

**How it showed.** State a break of seconds 14 to 24 as a date range. From second 14 on, add an hour to each `EXT-X-PROGRAM-DATE-TIME`, with no discontinuity. At second 24, state the range again with `DURATION=10` and `SCTE35-IN`. The MPD has the break's start at second 14, and its end at second 0. With no jump the end is at second 24.

**Cause.** `add_date_range()` counts a cue's time back from the date of the slot that states it, as if no date had been skipped. `scte_ticks()` moves a negative time to the period's start.

**Fix.** None has been tried. The cue should stand at the jump, as one does that was announced before it.

**Test.** `MpdCues.EndABreakBeforeItsStartIfTheDatesJumpWithinIt` is expected to fail, as `cue-before-a-jump-of-dates`.
