# One origin's wrong wall clock made a restart out of nothing

**Found by:** the review of release 5c03064.

**How it showed.** All origins were killed, and one started 9 hours ahead. An unnamed packager that had never paused got a discontinuity.

**Cause.** Origins that have all been down guess the outage from their wall clocks, and the highest guess won.

**Fix.** They take the middle of three guesses, or the lower of two, at the moment when they can first commit. A starting origin has heard both peers by then. Until then each tells only its own guess,
since taking over the lower of two at once would let one slow clock outvote two right ones.

**Test.** `UploadClockTest.OneWrongWallClockIsOutvoted*`, and the two after it.

**Cost.** None.
