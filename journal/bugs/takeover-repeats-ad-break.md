# A takeover opened an ad break again

**Found by** an independent tester (a model) of ingest, with encoders whose clocks differed by 40 ms, and with a backup that was 1.3 s behind.

**Cause.** Any other `START-DATE` made a date range another one. An entry's own markers were not compared with those of the slot that it repeats.

**Fix.** Starts that are under 2 s apart are one range's. The first segment of an unlocked takeover drops the markers that the slot before it has.

**Test.** `TwoEncoders.ABackupWhoseClockDiffers*` and `TwoEncoders.ASegmentThatABackupRepeats*`.

**Cost.** Clocks that differ by 2 s or more still give two ranges.
