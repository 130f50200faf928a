# DASH frozen after an outage

**Found by** an independent tester (a model) of the clients, on the real programs.

**How it shows.** After an outage of 100 s or more, DASH players can stay frozen long after the feed is back.

**Likely cause.** `timeShiftBufferDepth` grows only after the outage. During it, Shaka Player is dragged along with its window. Why dash.js freezes was not traced.

**Fix.** [The depth grows during the outage](../dash-timelines.md#the-depth-during-an-outage).

**Test.** `Mpd.ItsBufferIsDeepEnoughDuringALongOutage`. It shows the likely cause on a timeline, with no client.
