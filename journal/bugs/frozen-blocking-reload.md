# A thawed edge answered blocking reloads from its old timeline

**Found by** an independent tester (a model) of the core.

**How it showed.** An edge was frozen for 7 s with all its clocks. A reload for the session's very next number got 400 in 6 of 12 thaws. A repeat of an earlier reload went backwards in 5.

**Cause.** Blocking reloads [keep the timed rule](frozen-clock.md), as they ask for more than their player has. That covers neither a refusal nor a repeat.

**Fix.** The 400 waits for a refresh that is proven to be later than the request.

**Test.** `LowLatency.AThawedEdgeJudgesABlockingReloadByAFreshTimeline`.

**Cost.** Such a 400 comes a round trip later.

## Repeats

A blocking reload for a number that its session had already seen could still get an older playlist, as an edge cannot tell a repeat from a first request.
Since 0.5.0 [every reload waits for its proof](../proof-for-every-answer.md). The same test now demands the newest playlist for the repeat.
