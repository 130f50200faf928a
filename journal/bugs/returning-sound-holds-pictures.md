# When lost sound came back, push held the pictures

**Found by:** an independent tester (a model) of real feeds.

**How it showed.** After 45 s without sound, viewers waited 11.3 s for a video segment. The rest of the silence was listed in pieces of 0.1 s.

**Cause.** ffmpeg writes a segment of one frame, with a playlist, for each 2 s of the silence. The origins hold those replies until the pictures of that time have come.
Push lets no playlist overtake an earlier one, and went on by one unanswered playlist in 500 ms. Those segments also became the feed's usual length, by which silence is cut.

**Fix.** Behind a playlist that is held, the next waits no longer than its new segments last, and at least 25 ms. A feed that shows no usual length gets fillers of the target duration.
The wait is now 2.2 s, where ffmpeg without push gave 2.1 s. The 22 short entries that are left are ffmpeg's own, of 42 before.

**What went wrong.** My first try changed `usual_length()` for all its callers. One calls it before the event exists, which crashed in the new test.

**Tests.** `Spooling.ABurstOfShortSegmentsWhoseRepliesAreHeldDoesNotHoldOtherRenditionsUp` and `ShortSegments.*`.

**Cost.** In such a burst push opens up to 40 calls a second to each origin for that rendition.
