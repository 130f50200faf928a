# Parts were listed that are longer than PART-TARGET

**Found by** an independent tester (a model), against RFC 8216bis: seven dropped frames gave a part of 0.667 s under a target of 0.55.

**Cause.** Only a segment's first part was measured.

**Fix.** An open segment's list stops before a part that is too long, or too short and neither independent nor the last. The segment is then listed whole, with no parts. Every part keeps its name and is served, as it may have been hinted. `status` tells of it.

**Rejected.** Refusing the part at the origins. A segment is exactly its parts, so the rest of it would be lost.

**Test.** `LowLatencyPlaylist.ListsNoPartOfAForbiddenLength`.

**Cost.** Low-latency players wait for the rest of that segment, and can stall meanwhile.
