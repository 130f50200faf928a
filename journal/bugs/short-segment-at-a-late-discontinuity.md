# An unnamed ring lost a short segment at a late discontinuity

**Found by:** a tester of the operator's tools. Release 5c03064 listed the segment.

**How it showed.** One process on a kept connection, with segments of 2, 1, 1 and 1.4 s and a ring of names. A discontinuity before a segment of 1 s came 80 to 600 ms late.
Its playlist got 409, and the segment was never listed: 11 times of 11.

**Cause.** A late discontinuity begins a run, whose life starts half of the playlist's *longest* segment into its media. For a segment of half that length this is the moment of the playlist,
so the upload just before it seemed too early. A new name was taken all the same, as a slate that is sent ahead. A ring's name has had other bytes, and was not.

**Fix.** In a run that continues another's playlist, with no proxy, the segment at the discontinuity may have come once half of its own length was made. The start of a run's life is unchanged, as it decides which run every playlist is of.

**Test.** `Bars.WithNoEndARingKeepsAShortSegmentAtALateDiscontinuity`, which failed before. With real processes, none of the 17 in the sweep that showed it lost a segment.

**Cost.** None known.

## What is left

`unnamed-late-discontinuity`: if the playlist follows that segment by over half of its length, the segment is still refused. On an overloaded machine 4 of 20 broadcasts got that refusal.
So early an upload could be a dead process's, and no fix was tried.
