# A reload did not say that a live event keeps its settings

**Found by:** the review of release 5c03064.

**How it showed.** `live_window` and others were reloaded with success, and changed nothing.

**Cause.** An event takes its policy when it opens, as its playlists must not change shape.

**Fix.** Origins compare each live event with the settings in force. `reload` and `status` name those that differ.

**Test.** `safe-commands.test.mjs`: "name the settings that wait".

**Cost.** None.
