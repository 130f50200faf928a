# Identical copies of an unnamed ring were taken for copies that differ

**Found by:** a tester of the operator's tools.

**How it showed.** From the ring's second turn, playlists at two of three origins got an untrue 409. When the first origin died, viewers got a needless discontinuity.
A packager that moved to another origin was taken for a second encoder, and in fMP4 stayed refused.

**Cause.** Two contents under one name, by two routes, counted as proof of two senders, though they were two turns.

**Fix.** They prove nothing once the run's names are known to go round, or if one route has brought both, so long as that route's playlists are still the run's.
A copy that really differs lists other bytes at one number, and that still parts it from the run.

**Test.** `FileNames.ARingIsNoCopyThatDiffersAndNoSecondEncoder`, which failed without the fix.

**What is left.** A packager that changes origin with the very upload that first closes its ring sends what a second encoder would.
