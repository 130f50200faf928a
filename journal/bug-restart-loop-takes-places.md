# One client that keeps starting again takes the places of many

**Found by:** the check of promise P33, on real processes. Release 5c03064 does the same. **Open,** as `restart-loop-takes-places`. No fix was tried.

**How it shows.** A client asks for the master, a playlist and one segment, closes its connection, and begins again. At 40 turns a second, two edges of `max_viewers = 100` with 25 real viewers refused 8 of 24 polite newcomers.
With four such loops and no pause they refused 21. Without the segment they refused none.

**Cause.** A session is a viewer from its first segment, for 7 s. A closed connection frees its place only if the session had it for half a segment, since some players open one for each request.

**Left to try.** Count a session as a booking, by a learned share, until it comes back for a second segment. That changes admission in every crowd, where a mistake stalls viewers who are playing. This bug only refuses newcomers.

**Test.** `SessionTable.AClientThatKeepsStartingAgainDoesNotShutOthersOut`, expected to fail.
