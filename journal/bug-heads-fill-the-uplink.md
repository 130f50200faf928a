# One client's HEADs fill the uplink, and stall start-over viewers

**Open. Found by:** an independent tester (a model) of the caches.

**How it shows.** One session sends HEAD for old segments, 100 at a time, behind an uplink of 100 Mbit/s. Start-over viewers run dry for up to 11 s, and new ones get 503. GET does the same.

**Cause.** Fills for requests beyond a share stand in one queue with the players'. Spare capacity knows only the link to the viewers.

**Tried, and not kept.** Two such fills at a time for each session. On a very busy machine nobody stalled in one run, and viewers ran dry for 9.5 s in the other.
With it, `Site.WhileOldSegmentsComeLateOnlyLiveViewersAreAdmitted` failed: a live newcomer was refused for the link. That was not traced.
