# After an origin's outage, entries were dated 1970

**Found by:** the review of release 5c03064.

**How it showed.** With the manual's fMP4 command, dates jumped between now and 1970. Shaka Player froze.

**Cause.** ffmpeg's `dash` muxer dates each copy by itself, and begins again at 0 once a copy's playlist has not been written for a whole window. Each
entry took its date from the copy that came first.

**Fix.** Each feed of a named run keeps an offset for each route. It is set when a route's date for the newest entry differs by over 0.5 s from
another route's, or when dates fall back by over a day. With no entry in common the dates go on from the last.

A second reader found that each rendition followed the copy that had brought it first. Renditions are lined up by their dates, so copies that differ by a second parted a ladder.
A new feed now begins with the offset that the run's other feeds know for its route (`Entries.RenditionsHaveOneClockWhicheverCopyBringsThemFirst`).

That left a route that has brought nothing that another has: 8 of 150 broadcasts with random order. It may as well be another machine's rendition, which began later. Three rules ended it.

- If it is from the same address, and its dates do not put its start at the run's, the playlist waits up to 2.5 s. By then either copy has usually brought both renditions.
- After that wait, a rendition that began when another did, to 0.5 s by arrival, is given that one's dates.
- A feed that is still loose takes the run's clock as soon as it shares a route with another.

With the last two alone, 42 of 1,000 broadcasts with lag and lost first playlists had first entries dated apart. With the wait, none of 3,000 did
(`Entries.CopiesWithClocksOfTheirOwnKeepALadderInStep`). What is left needs two copies that have no rendition in common for 2.5 s, and that do not begin together. Until they do have one,
their requests are those of two encoders with a rendition each and one clock, whose dates must be kept.

Correcting every shift was the first idea. It would have kept a lone packager from ever setting its clock.

**Tests.** `Entries.ACopy...`, `Entries.DatesThatBeginAgain...` and `Entries.APackagerMaySetItsOwnClock`.

**Cost.** Up to 2.5 s, once, for a rendition that begins late and goes to an origin of its own. Unnamed runs are left alone, as their dates tell encoders apart. The dates inside a date range are not moved.
