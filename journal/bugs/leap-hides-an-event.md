# Leap hides an event

**Found by** an independent tester (a model) of the clients, on the real programs.

**How it shows.** Without dates, a segment that holds a leap in the timestamps seems to begin that much earlier, so a clip of an earlier event can give that segment instead.

**Cause.** An undated slot's time is its publication less its duration, even before its event began. `event_in` then picks that event.

**Fix.** [A slot begins where the one before it ends](../air-time.md), whatever its length.

**Test.** `AirTimes.ALeapDoesNotMoveTheEventsStart`.
