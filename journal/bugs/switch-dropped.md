# `switch` said "done", held the playlists, and was dropped

Found by: a tester of the operator's tools.

**How it showed.** With 2 s segments on air and 6 s segments standing by, both healthy, `tidewave switch` listed nothing for 5.3 s in one of three tries. Then the source on air went on for good.

**Cause.** The source on air stopped at once, and the order lapsed 2.5 s after that source counted as silent. A longer segment of the other could be due later still.
One that came during the wait, but too soon to be clearly newer, was only looked at again if another request happened to come before the lapse.

**Fix.** The source on air goes on until the wanted one's next video is due within the wait (`is_far_from_a_cut`). The moment at which such a segment may be taken is a deadline of its own.

A tester of the fixes to ingest found it dropped still if the wanted source's lengths varied, as that counted as silent during each long segment. Its own target duration [now counts](changes-at-once.md#the-tail)
(`Alignment.ASwitchIsObeyedAndLasts*`).

**Test.** `Takeovers.ASwitchIsObeyedWhateverTheTwoSourcesSegmentsLast` plays six pairs of lengths, with the order at every quarter of a second. 62 of its 152 cases failed before.

**Cost.** Up to one of the longer segments is repeated, as at any takeover by such a source.
