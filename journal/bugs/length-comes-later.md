# A length that the next playlist corrects was published as 0

**Found by:** the review of release 5c03064.

**How it showed.** A packager lists the segment that it is still making with `EXTINF:0`. Every entry was listed as 0 s.

**Cause.** An entry is copied when it is first listed, and published as soon as its bytes come.

**Fix.** A last entry of length 0 in a playlist that has not ended is not yet an entry. Its playlist gets 202. Correcting a waiting entry from a later
playlist was not built: the bytes mostly come first, so it would not have helped here.

**Tests.** `Entries.ALengthThatTheNextPlaylistGivesIsTheOneListed`.

**Cost.** None.
