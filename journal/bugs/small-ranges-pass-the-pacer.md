# Ranges of under half a segment passed the pacer

**Found by** an independent tester (a model) of the core.

**How it showed.** Beside 120 viewers on 60% of a link, 100 sessions each asked for half a segment a second. All 120 were lowered, and 9 to 23 stalled.

**Cause.** Such a reply does not count as playing, so that a few bytes hold no place. The same condition kept it from the pacer.

**Fix.** It takes its turn on the link. It comes after all players unless it is of a live segment, another CDN's pull, or a segment's end, which is how a broken download is resumed. In one real run nobody then stalled or was lowered.

**What failed.** Pacing all such ranges at a player's rank, uncounted. Nothing lowered the site, and all 120 stalled for up to 12 s.
Then putting all but the ends last. A tester of the fix (a model) showed that a cache which fetches in slices stalled for 11 to 17 s beside rewinders.

**Cost.** On a full link a range from the middle of an old segment can wait up to 7 s.

**What is left.** With the segments' ends, the same sessions are a crowd that returns without asking for places, as in `too-many-guests`. The site was lowered, and 116 viewers stalled for up to 0.2 s.

**Test.** `SmallRanges`.
