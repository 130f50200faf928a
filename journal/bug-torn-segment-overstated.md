# A torn segment is listed longer than it is

**Found by** a design review. It is still open.

**Cause.** A segment is exactly its listed parts, and variants must agree in numbers and times. So one whose upload is lost midway gets the length of the others'.

**Options.** All are reasoned, and none was built. Its true length needs a discontinuity in every rendition, whose next parts have been listed by then. A part with `GAP=YES` for the rest would take the name of the next segment's first part, and would not help viewers of whole segments. Those could get a stand-in if a slot had two contents.

**Test.** `Parts.OfALostSegmentKeepItsPlace`, as an expected failure.
