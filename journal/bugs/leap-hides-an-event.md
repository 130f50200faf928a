# Leap hides an event (open)

**Found by** an independent tester (a model) of the clients, on the real programs.

**How it shows.** Without dates, a segment that holds a leap in the timestamps seems to begin that much earlier, so a clip of an earlier event can give that segment instead.

**Likely cause.** An undated slot's time is its publication less its duration, even before its event began. `event_in` then picks that event.

**Fix.** None was tried.

**Test.** `Mpd.AnUndatedLeapDoesNotMoveTheEventsStart`, as an expected failure. It shows the likely cause on a timeline, with no client.
