# The past was offered with the newest master

**Found** by an independent tester (a model) of playback, and by one that recorded requests. After a restart with fewer or renamed playlists, an earlier range lost renditions or got 404, and `save` exited with 0 without them.

**Cause.** An event kept only its newest master.

**Fix.** It keeps each master that one with other renditions replaced, and a range gets those of its time. [The design](../ranges.md).

**Test.** `Clips.KeepTheRenditionsOfTheirTime`, and "`save` has the renditions of its time" in `replay.test.mjs`.
