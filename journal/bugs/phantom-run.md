# A first playlist that came twice began two runs

**Found by:** the review of release 5c03064.

**How it showed.** An unnamed packager's first playlist waited at a faulty origin and was sent to another. When the first try came too, a segment that had its 200 was never listed, and playlists
were held and then got 409. In simulation publishing paused for 1.9 to 3.0 s.

**Cause.** A playlist joined a run only if it was sent half a segment after that run's media began. The earlier try founded a run of its own, which took the file.

**Fix.** It joins if it was sent within the run's proved life. Widening the old test by half a segment also let in the last process's end marker, so the time of a restart is kept clear.

**Test.** `Unnamed.AFirstPlaylistThatComesTwiceBeginsOneRun`.
