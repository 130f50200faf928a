# Parts were listed that are longer than PART-TARGET

**Found by** an independent tester (a model), against RFC 8216bis: seven dropped frames gave a part of 0.667 s under a target of 0.55.

**Cause.** Only a segment's first part was measured.

**Fix.** An open segment's list stops before a part that is too long, or too short and neither independent nor the last. The segment is then listed whole, with no parts. Every part keeps its name and is served, as it may have been hinted. `status` tells of it.

**Rejected.** Refusing the part at the origins. A segment is exactly its parts, so the rest of it would be lost.

**Test.** `LowLatencyPlaylist.ListsNoPartOfAForbiddenLength`.

**Cost.** Low-latency players wait for the rest of that segment, and can stall meanwhile.

## Why earlier parts leave

This is open, as `parts-withdrawn`. A first part is listed before anyone can know that the second will be too long. Then these are all that a playlist can do. They are reasoned.

| Option | What it breaks |
|---|---|
| List the second part truly | `PART-TARGET`, which cannot rise |
| List it as shorter, or as a gap | Its length is false, or players skip media that exists |
| Cut it in two | A chunk's header covers all its frames, so the segment would no longer be the bytes that were uploaded |
| Keep only the first part before the whole segment | The segment is not its parts, and hls.js loads no whole segment after a listed part |
| **Remove the first part** | Chosen. Older parts must go with it, as RFC 8216bis removes them in order. All stay fetchable for as long as it asks |
