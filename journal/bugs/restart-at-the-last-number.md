# A named run that began again at its last number lost a segment and its discontinuity

Found by: a tester of the packagers.

**How it showed.** A packager restarted under the same URL, with new file names, and counted on from the last number that it had listed. Its first segment got 409, and the rest followed the old process's with no discontinuity.

**Cause.** A new name at an old number showed a restart only if the playlist ended before the last one. This one ended at the same number.

**Fix.** It also does if it lists only that number, under a name that was uploaded after the last playlist. A longer playlist that differs only at its end may be a gap that was filled later, and stays in its run.

**Test.** `Numbering.ANamedRunMayBeginAgainAtItsLastNumberUnderNewNames`.

**Left.** A restart that goes on with the very next number and no tag is what a pause sends.
