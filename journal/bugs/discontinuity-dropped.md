# The packager's discontinuity was dropped

**Found by:** the review of release 5c03064.

**How it showed.** Audio was cut differently from video, and one upload was lost just before an ad. A variant listed `w3 w4 | gap w5` instead of `w3 | w4 w5`.

**Cause.** A row was made without a look at its tag. A track honoured the tag only when it got there, and gave up if another family had begun a later period
meanwhile.

**Fix.** The period begins when the row is made. Rows that an untagged rendition made first move into the period that is already there. Where even that cannot
be, the track leaves its family. See [lining renditions up](../lining-up.md).

**Test.** `Alignment.ADiscontinuityIsKeptThoughAVariantAwaitsALostSegmentBeforeIt`. It failed without the fix.

**Cost.** A tagged segment that comes only after another run has gone on air is left out, as no discontinuity number is left for it.
