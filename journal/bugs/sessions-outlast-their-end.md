# Sessions do not age while the origins are down (open)

**Found by** a review of what the manual and the journal admit.

**How it shows.** Sessions do not age while the origins are down.

**Cause.** They expire by the stream clock, since wall clocks may be wrong, and that stands still in an outage.

**Fix.** Letting each edge's clock run on [made sessions expire and then work again](expired-in-an-outage.md). The origins' upload clock does run through outages, and entries could carry it to the edges. That was not built: after a restart of all origins it goes by their wall clocks, so two wrong ones would end every session.

**Test.** The known issue `sessions-outlast-their-end` in `src/edge/auth/expiry_test.cc`.
