# `status` showed the channels of an origin that was kept out

**Found by:** a tester of the operator's tools.

**How it showed.** One origin ran on a longer folder of [another history](other-history-overwrites.md). The table of channels had its numbers: last segment 20, 20 s old, while the stream was at segment 7 and live.

**Cause.** The table came from the origin with the highest position.

**Fix.** It comes from the furthest of the ready origins, and from another only if none is ready.

**Test.** `Status.ChannelsAreThoseOfAReadyOriginThoughAnotherHistoryIsLonger`.

**Cost.** None.
