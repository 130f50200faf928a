# A date range in force vanished after 4,096 others

**Found by:** the review of release 5c03064.

**How it showed.** A ten-hour programme range left the playlist after about two hours of short ranges.

**Cause.** The oldest ranges made room, whether or not they were over.

**Fix.** In format 4 those that end first make room. Only formats 1 and 2 have the shared list of 256, and their text must not change.

**Tests.** `DateRanges.OneInForceOutlastsThousandsThatAreOver`.

**Cost.** With over 4,096 in force at once, those that end soonest go.
