# One packager behind a balancer got wrong dates

Found by: a tester of packagers and players.

**How it showed.** A named run sent each request to any origin, with playlists of one entry and lengths that vary. One variant's dates were shifted from some segment on, in 5 of 5 runs, and once it was put out of step.

**Cause.** A route that was new to a feed was taken for [a copy with its own clock](copy-dates.md). Its playlist had no entry in common with the feed, so the offset was guessed from the new segment's length, and the error lasted.

**Fix.** A feed is tied to its run's clock only by a playlist that overlaps it, or by a route that it knows.

**Test.** `Entries.OnePackagerBehindABalancer*`.

**Cost.** Copies whose clocks differ are tied a playlist later, if their first do not overlap.
