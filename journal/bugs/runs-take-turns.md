# Two silent runs took turns on air for ever

**Found by:** the review of release 5c03064.

**How it showed.** Eleven uploads with ordinary numbers left two origins spinning until they were killed.

**Cause.** Each run had only audio waiting. The one on air yielded, as audio does not count as life, and the other took over, as audio was enough for that.

**Fix.** A run goes on air only for cells that would keep it there. Each turn of the loop also counts against [a budget](one-channel-stops-all.md), so another such loop would hold up
its own channel alone.

**Test.** `Crashes.TwoSilentRunsDoNotTakeTurnsOnAir`, and the [random packager](../random-packager.md).

**Cost.** None.
