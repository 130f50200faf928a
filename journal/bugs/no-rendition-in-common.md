# Two short unnamed processes with no rendition in common

**Found by:** the simulator's sweep (`ordinary`, seed 500007784).

**How it showed.** A process listed one segment of one rendition, and died. The next listed one of the two others, and died too. Those got `409 came too late`, with no fault on the network.

**Cause.** With no proof of a restart the packager may only have paused, so a position that the timeline has passed stays passed. Proof is other bytes under a segment's name, and no name came twice in time.
Other bytes under an init segment's name did not count, as one process may replace that.

**Fix.** `has_replaced_unused_init` in `evidence.cc`. They count if the two runs share no rendition, the later one is at the earlier one's first number, and the replaced upload came in the earlier one's life and was never used.

A first form took any earlier upload of that name. Where one process had been split into two runs, that of the process before passed for proof, and 16 more segments were refused (`badlink`, seed 42000968).

**Test.** `RareBroadcasts.TwoShortUnnamedProcessesAreToldApartByTheirInitSegments`.

**Cost.** None that showed.

**What is left.** With MPEG-TS, equal init segments, or ones that were sent before the first process is known to have lived, the segment still gets 409. One process whose other renditions are a segment late
sends the same, and for that one a new period would list the same time twice. It is part of `unnamed-first-segment-refused`, in `SameUrl.TwoShortProcessesMayListNoRenditionInCommon`.
