# A segment that was listed before a ceiling was fetched last

**Found by:** the review of release 5c03064.

**How it showed.** On a full link, a segment that lowered viewers still had to play was passed by every later one: 8.0 s, where the link needed 2 s. It is probably the
case that [full-links.md](../full-links.md) left open.

**Cause.** "Goes last" was judged by the track and the present ceiling, and not by what the site's playlists list. Init segments and keys went last too.

**Fix.** A segment goes last only if the site's playlist lists another in its place.

**Test.** `LateFills.ASegmentFromBeforeTheCeilingDoesNotGoLast`: 7,957 ms before, and under 4 s after.

**Cost.** None.
