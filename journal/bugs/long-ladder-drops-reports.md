# An edge with many channels could not get its site lowered

**How it showed.** With 175 watched channels of distinct bandwidths, a halved link was never lowered, and 72 of 80 viewers stalled.

**Cause.** Each tier dropped a report of over 1,024 rungs, to bound what it passes on.

**Options.** A higher limit moves the cliff: 256 channels may have 16,384 rungs, and a shield passes on thousands of reports in one request of at most 4 MiB.
Sending only the lowest and the next rung would do for today's governor, but not for one that cuts by what is needed.

**Fix.** The edge merges its ladder into at most 32 rungs, evenly spaced by ratio, and each tier does the same to a longer one in place of dropping it.

**Test.** `CheckReports.AStrainedEdgeLowersItsSiteHoweverManyBandwidthsItServes` failed before.
