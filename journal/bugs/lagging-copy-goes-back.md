# A lagging copy that went back got 200 ahead of its file

**Found by** a second reader (a model), who compared the ingest tests with those of 0.3.0. The test had become an expected failure.

**How it showed.** One of three copies lagged, diverged, and sent its last playlist again before the new content. That got 200, where 0.3.0 gave 202.

**Cause.** The rule went with [the inference](../ingest-no-inference.md). What was left doubted only a playlist older than its origin's furthest, and not an equal one.

**Fix.** Behind the feed, an upload vouches only for the first playlist that follows it. A repeat of the feed's newest playlist is treated as before.

**Test.** `TwoSenders.ALaggingCopyThatGoesBackGetsNo200AheadOfItsFile`, which failed without the fix. It also took the untrue reply out of `divergence` 74, in both forms.

**Cost.** A lagging copy's retry within 250 ms gets 202, as later ones did already. It is one comparison, and was not timed.
