# A torn segment is listed longer than it is

**Found by** a design review. It is still open.

**Cause.** A segment is exactly its listed parts, and variants must agree in numbers and times. So one whose upload is lost midway gets the length of the others'.

**Tried.** Its true length, 0.5 s. The other 1.5 s then became a gap with a number of its own, and the variant stayed one number ahead of its ladder for good, with no stand-ins or lowering. That is worse, and was taken back.

**Other options,** which are only reasoned. Without that gap, players that add up lengths would be 1.5 s off. So its true length needs a discontinuity in every rendition, whose next parts have been listed by then. A part with `GAP=YES` for the rest would take the name of the next segment's first part, and would not help viewers of whole segments. Those could get a stand-in if a slot had two contents.

**Test.** `Parts.OfALostSegmentKeepItsPlace`, as an expected failure.
