# Two dozen slow viewers lowered a site and closed an idle edge

**Found by:** the review of release 5c03064.

**How it showed.** An edge's first 25 viewers had links of three quarters of their bitrate. The site fell to its lowest rung, and after they had left the edge admitted 25 of 100.

**Cause.** "Slower than real time" counted for viewers who had never been quicker, and their rate became the link's capacity.

**Fix.** Only a session that has fetched such segments in real time casts that vote.

**Test.** `FairShareTest.OnlyASessionThatHasFetchedInRealTimeKeepsUp`, and `slow-first-viewers`, which failed in 38 of 40 seeds.

**Cost.** None found.
