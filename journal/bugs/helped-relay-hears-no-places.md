# A relay that had handed over sent newcomers to a dead edge

**Found by:** a tester of the core.

**How it showed.** A full first relay lost a quarter of its packets to the shields for 5 s. Then another edge was killed, and got 68 of the relay's next 180 redirects, the last 15 s after its death.

**Cause.** A relay leans on a helper for 20 s after such a loss. It counted the helper as a relay that gives it the table of places, so it asked no shield for one. But it did not ask the helper either.

**Fix.** It asks both: the shields, as the helper may be looking to it for the table, and the helper, as its own link may still be bad. The same runs now have 0 of 180 and 0 of 181.

**Test.** `FollowerTest.ARelayThatLeansOnAHelperAsksItAndTheShieldsForPlaces`.

**Cost.** For those 20 s a cell takes two copies of the table from the shields.
