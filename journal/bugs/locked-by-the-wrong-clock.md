# Locked encoders were joined by dates that only happened to fit their cuts

**Found by** an independent tester (a model), who attacked [the fix for encoders that share only their dates](locked-takeovers-lose-media.md). No release had this bug.

**How it showed.** Two ffmpegs under push began at the same frame of one feed, with `program_date_time` and segments of 2 s. A proxy moved the backup's dates, and the main was killed.

| The backup | Before that fix | With it | Now |
|---|---|---|---|
| Dates 4 s late | Right | Repeats 4 s | Right |
| Dates 4 s early | Right | Loses 4 s, and viewers wait 6 s | Right |
| Dates 3 s late | Right | Right | Not run |
| Gets its feed 2 s later, and so dates it 2 s later | Right | Repeats 2 s | Repeats 2 s |

**Cause.** Both clocks fitted the cuts, and both runs began with the same timestamp, so the dates counted. An error in the dates is within 0.1 s of a whole segment about one time in ten.

**Fix.** Each clock implies a lag between the encoders, and in that case the one with the smaller lag counts. The earlier fix took this pair for one that cannot be told apart, but the arrivals differ.
Arrivals do not decide the other cases, as a backup may be 30 s behind. Two ffmpegs that began 10 s or 2 s apart are still joined by their dates, on real processes too.

**Cost.** Suppose that encoders share only their dates, began with the same timestamp, and one lags. If that lag cancels over half of the time between their starts, they are joined by their timestamps, as in 0.5.0.

**Test.** `LockedTakeovers.GoByTimestampsIfTheDatesAreWholeSegmentsApart`, whose ten cases failed before.

**Still open: `locked-by-two-clocks`.** In the last row, the timestamps, dates and arrivals are those of an ffmpeg that began 2 s later and does not lag. 0.5.0 was right in this case and wrong in that one, and now it is the reverse.
Equal checksums could tell the two apart where neither encoder re-encodes, and a setting could name the clock. Neither was tried.
