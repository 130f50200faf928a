# After a restart with another ladder, viewers got gaps for ever

**Found by** three independent testers (models): of playback, of clients' records and of regressions.

**Cause.** Stand-ins were looked up in the new run's master, where a dropped or renamed variant has no ladder. Players read a master once, so they stayed on it.

**Fix.** A track keeps its ladder and bandwidth when its run leaves the air. If the new master leaves the old sessions no video or no sound at all, a new event begins, so that they get an end.

**Rejected.** A new event for any rendition that is dropped. A backup with one language fewer would then end every session.

**A first version ended events wrongly,** as a tester (a model) of the fix found: when a run came back on air, and when the variant had sound of its own. An event now ends only if a new track has taken the lost one's place.

**Test.** `OtherLadder.*`.

**Cost.** Two stored fields for each track.
