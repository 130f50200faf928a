# A torn segment is listed longer than it is

**Found by** a design review. It is still open.

**Cause.** A segment is exactly its listed parts, and variants must agree in numbers and times. So one whose upload is lost midway gets the length of the others'.

**Tried.** Its true length, 0.5 s. The other 1.5 s then became a gap with a number of its own, and the variant stayed one number ahead of its ladder for good, with no stand-ins or lowering. That is worse, and was taken back.

**Other options,** which are only reasoned. Without that gap, players that add up lengths would be 1.5 s off. So its true length needs a discontinuity in every rendition, whose next parts have been listed by then. A part with `GAP=YES` for the rest would take the name of the next segment's first part, and would not help viewers of whole segments. Those could get a stand-in if a slot had two contents.

**Test.** `Parts.OfALostSegmentKeepItsPlace`, as an expected failure.

## What a fix takes

[An independent reader (a model)](../remaining-limits.md) proposed two contents for such a slot. This is from reading the code, and nothing was built.

- **The slot should be the ordinary stand-in or gap.** Playlists without parts, MPDs, clips and `save` are then right with no change, and lost sound becomes silence.
- **Low-latency playlists must keep the joined parts** under that number, for as long as they list it. Withdrawing the parts would be less work, but breaks the promise that a segment is exactly its parts.
  So the joined object and its date must outlive `SegmentParts`, and be known to `for_each_object`, `locate_segment` and `TornSegments`.
- **The next segment could then have no parts,** as `add_part`, `closing_of` and `parts_source` go on from the track's own segment. The hinted part would get 404, which [Shaka Player takes for fatal](hint-at-a-restart.md). They would have to go on from the joined parts.
- **That leaves the low-latency entry as long as it is today.** A part with `GAP=YES` would say which time is missing. What players make of one has to be measured first.
