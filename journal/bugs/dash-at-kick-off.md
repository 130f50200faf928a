# dash.js waited 28 s if it joined as an event began

**Found** by an independent tester (a model) of players. It was then 31 s behind.

**Cause.** The suggested delay reached back before the event, so dash.js aimed at the first instant of the seekable range. Chromium already reports that as its position, so dash.js
leaves out its seek (`VideoModel.setCurrentTime`). Nothing plays until the window moves and forces one.

**Fix.** The suggested delay is at most 100 ms less than the event's age. A shorter `timeShiftBufferDepth` starts it too, but then the window's start chases the player.

**Test.** `Mpd.SuggestsNoStartBeforeItsBeginning`. In the tester's script dash.js began after 0.4 s.

**Cost.** Joining at 2 s, dash.js froze once for 2.1 s in two runs, and at 4 s not at all. Shaka Player was about as before: 4 to 6 s behind, with a freeze of at most 1 s.
