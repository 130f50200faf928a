# A break that was announced ahead stood in the wrong period

**Found** by an independent tester (a model) of specifications and players. Shaka Player announced it twice. A `SCTE35-IN` with `DURATION` and no `END-DATE` came early too.

**Cause.** An event was filed under the segment that carried its tag.

**Fix.** It is listed with the segment of its own time, from the track's date ranges. Listing it sooner would need its period, which is not known yet, and moving it later would announce it twice.

**Test.** `Mpd.ABreakThatIsAnnouncedAheadStandsInItsOwnPeriod`.

**Cost.** An MPD tells of a break only a player's hold-back ahead.
