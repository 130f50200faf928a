# An unnamed ring of names listed an upload from the turn before

Found by: a tester of the fixes to ingest.

**How it showed.** One process, with no restart. A segment that came too late, or whose playlists were lost, was listed when its name came round, and the right one got 409. With one entry in a playlist, that name stayed a turn behind.

**Cause.** An unnamed run takes the first upload of a name in its life, as later ones may be a diverged copy's. The [rule for rings](ring-uploaded-ahead.md) served only named runs.

**Fix.** It serves both. And an upload does not count if other bytes were sent under its name over a segment later, before the playlist, from the same address and by the same copy.

**Test.** `FileNames.InARingAnUpload*`. Both failed without the fix.

**Cost.** As in a named ring, a segment is refused if all its playlists come over two segments later after it than the last turn's did.

**Limit.** If a name's first turn was never listed, and its second turn's playlist comes before its segment, the first is taken, in named runs too (`ring-turn-never-listed`). Up to that playlist, a packager that uploads a file well ahead sends the same.
