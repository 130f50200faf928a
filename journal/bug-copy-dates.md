# After an origin's outage, entries were dated 1970

**How it showed.** With the manual's fMP4 command, dates jumped between now and 1970. Shaka Player froze.

**Cause.** ffmpeg's `dash` muxer dates each copy by itself, and begins again at 0 once a copy's playlist has not been written for a whole window. Each
entry took its date from the copy that came first.

**Fix.** Each feed of a named run keeps an offset for each route. It is set when a route's date for the newest entry differs by over 0.5 s from
another route's, or when dates fall back by over a day. With no entry in common the dates go on from the last.

A second reader found that each rendition followed the copy that had brought it first. Renditions are lined up by their dates, so copies that differ by a second parted a ladder.
A new feed now begins with the offset that the run's other feeds know for its route (`Entries.RenditionsHaveOneClockWhicheverCopyBringsThemFirst`). If that route has brought nothing
that another has, no offset is known: it may as well be another machine's rendition, which began later.

Correcting every shift was the first idea. It would have kept a lone packager from ever setting its clock.

**Tests.** `Entries.ACopy...`, `Entries.DatesThatBeginAgain...` and `Entries.APackagerMaySetItsOwnClock`.

**Cost.** None. Unnamed runs are left alone, as their dates tell encoders apart. The dates inside a date range are not moved.
