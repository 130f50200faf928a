# A session is not limited by what its requests cost (open)

**Found by** a review of what the manual and the journal admit.

**How it shows.** A session is limited by the number of its requests, and not by the time that they cost.

**Cause.** [A connection's turns are timed](bug-repeated-header.md) only until it shows a session.

**Fix.** None was tried. Timing every turn adds readings of the clock to the busiest path.

**Test.** The known issue `costly-requests-with-a-session` in `src/net/http/strangers_test.cc`.
