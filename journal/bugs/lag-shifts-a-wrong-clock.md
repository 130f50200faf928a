# A lagging variant shifted clips after a takeover with a wrong clock

**Found by** `PacedBroadcasts`, on 1 of 1,000 fresh seeds. Clips were 2 s off, and lacked their first segment.

**Cause.** When dates cannot be believed, [the outage is counted](../ranges.md) from when the furthest segment was added. Among variants that had come equally far, the last to come counted. So each such takeover lost its lag.

**Fix.** The first to come counts.

**Test.** `Clips.CountAnOutageBeforeAWrongClockFromTheVariantThatWasOnTime`.
