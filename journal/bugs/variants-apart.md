# Variants that were cut alike were separated for the rest of the event

**Found by:** the review of release 5c03064.

**How it showed.** After a takeover by a backup with longer segments, or a join with a short first segment, a lost upload was a gap though a sibling had the
segment, and nothing could be lowered.

**Cause.** Each variant that left its audio founded a family of its own, and a joiner was compared by its longest segment. Nothing merged families.

**Fix.** A new variant begins in its ladder's family, and variants leave audio together. A first fix joined only a variant whose segment was already waiting,
and so missed one whose upload was late. See [lining renditions up](../lining-up.md).

**Test.** `Alignment.VariantsStayTogetherWhenABackupHasLongerSegments` and `Alignment.AVariantThatJoinsWithAShortSegmentIsStoodInFor`. It failed without the
fix.

**Cost.** None known. Variants that one run really cuts differently still stay apart until the event ends.
