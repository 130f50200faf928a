# A takeover announced old ad breaks again

**Found by** an independent tester (a model), on real processes.

**How it showed.** Both encoders stated a break of seconds 8 to 14. When the main died at second 290, HLS got both date ranges again, and the MPD new events.

**Cause.** A source that stands by keeps its last 64 date ranges however old. They were known as repeats only while the live state still had the main's.

**Fix.** The first segment after a change of run drops each range that ended over 30 s before both its own date and that of the track's last segment. A range is its `ID` and `START-DATE`, and its last line says when it ends.

**Test.** `CuesAtTakeovers.DoNotAnnounceABreakOfLongAgoAgain`.

**Cost.** A range that only the backup stated, and that has long ended, is never listed.
