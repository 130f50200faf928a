# One client's HEADs fill the uplink, and stall start-over viewers

**Found by:** an independent tester (a model) of the caches.

**How it shows.** One session sends HEAD for old segments, 100 at a time, behind an uplink of 100 Mbit/s. Start-over viewers run dry for up to 11 s, and new ones get 503. GET does the same.

**Cause.** Fills for requests beyond a share stand in one queue with the players'. Spare capacity knows only the link to the viewers.

**Fix.** A session has at most two such fills under way at an edge. The rest wait outside the queue, so they no longer count as late rewinds either. Nobody ran dry in three runs of three. [Many sessions still did it](many-sessions-fill-the-uplink.md).

**A first try was withdrawn.** It stalled viewers in one run of two on a very busy machine, which was not traced. It also failed `Site.WhileOldSegmentsComeLateOnlyLiveViewersAreAdmitted`, which demanded this very bug: that one session's 60 requests get start-overs refused.
Twenty sessions now make them. Its refusal for the link came from the rig, whose sockets acknowledge nothing, so that any delivered segment looks like a queue.

**Test.** `Downloads.HeadsForColdSegmentsDoNotStandBeforeAPlayersNextOne`.

**Not chosen.** Charging a HEAD the segment's bytes leaves GET, which did the same.

**Cost.** A download of what the edge lacks gets two segments for each fetch's time.
