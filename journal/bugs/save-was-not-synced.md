# `save` exited with 0 before its segments were on the disk

**Found by** an independent tester (a model), who cut the power of a loop device 8 s after "Saved 10 s of match". The master and playlists were there, and all ten segments were empty. A second `save` refused the folder, as it had a master.

**The cause.** Playlists were written by the function for settings, which syncs. Segments were not, so the master was durable about 30 s before them.

**The fix.** One `syncfs` comes before the master. Syncing each file would cost a day's recording 260,000 waits, and would miss the files that a second try finds.

**Cost.** `save` also waits for whatever else is unsynced on that file system.

**Test.** `save.test.mjs` makes that call fail, and expects no master.
