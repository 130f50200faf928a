# An end did not hold against an upload just before it

**Found by:** an independent tester (a model).

**How it showed.** A second source's first segment got 200, and `tidewave end` ran within 50 ms. That source's first playlist then began a new event, on 8 of 8 channels.

**Cause.** The two were compared by time, less 50 ms for the origins' clocks, though the log had them in order.

**Fix.** An end now notes in each label how far its uploads had got in the log. Times are still compared, for an upload from before the end that reaches the log after it. Dropping the 50 ms instead would bar an encoder that starts just after an end.

**Test.** `Bars.AnEndHoldsAgainstAnUploadJustBeforeItButNotOneJustAfter`.

**Cost.** An end's entry has one more note for each recent label.
