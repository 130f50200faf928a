# A file that was copied out early stopped joins

**Found by** an independent tester (a model) of the fixes to joining.

**How it showed.** A new `cluster.toml` was copied out, but not yet reloaded. One shield restarted on it, and then died. No new edge joined until `tidewave reload`.

**Cause.** It came with [editions](joined-edge-keeps-old-file.md). One shield's later edition becomes the newest, and the others then counted as having missed a change, though their folders had it.

**Fix.** A shield that runs another file than the newest reads its folder. It hands out the file there if its checksum is the one that the log names, and heeds the folder's count of key rotations.
Which file is the newest is decided as before, so an old disk gains nothing.

**Not chosen.** Handing out the older file could make a paid channel free. Putting the text in the log would send all of it to every node, and a stolen shield's false file would outlast that shield.

**Tests.** `Joining.AShieldHandsOutAFileThatItHasNotLoadedOnlyIfThatIsTheNewest`, and "an edge joins though the only shield that ran a copied-out file is dead" in `tests/end_to_end/joining-edges.test.mjs`.

**Cost.** While its file is not the newest, a shield reads two files four times a second, off its loop.

## How it ended

If no other shield had been given the file, no live shield had the text, and joins still stopped. The text is now [in the log](../applying-settings.md), signed, which answers the objection above. The fix described here was deleted.
The test is `Joining.AnEdgeJoinsThoughTheOnlyShieldThatRanALaterEditionIsDead`.
