# `tidewave end` did not hold against an encoder that had just started

**Found by** a design review.

**Cause.** A run begins with its first playlist, and only that was examined.

**Fix.** A number stands for one start, so a file or master that came under it before the end bars the run. At a fixed URL no name recurs, so the first playlist's own segment or init segment does, if nobody has listed it before.

**Left.** An encoder that had sent nothing sends what one does that starts just after the end. Its dates or its number could tell, but a slow clock would then keep a true restart off the air.

**Test.** `Bars.AnEndHoldsAgainstAStartThatHadListedNothingYet` and `Bars.AnEndHoldsAgainstAStartAtAFixedUrl*`.

**Cost.** A stored field, `LabelNote::first_master`.
