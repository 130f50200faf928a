# A torn segment is listed longer than it is

**Found by** a design review. It is fixed everywhere but in low-latency playlists.

**How it showed.** One rendition's upload was lost after 0.5 s. Every playlist, MPD and recording then listed those 0.5 s as 2 s. The same happened, by one part, when an encoder died between two variants' chunks.

**Cause.** A slot had one content. Low-latency playlists need it to be exactly its listed parts, and variants must agree in numbers and times. So viewers who had never been listed a part got a hole, where an ordinary channel has a stand-in.

**Fix.** [An independent reader (a model)](../remaining-limits.md) proposed two contents. If the parts are too few for the slot, it gets the ordinary stand-in, silence or gap. The joined parts stay beside it as `Slot::torn`, which only low-latency playlists list.
So MPDs, clips, `save` and lowering needed no change. When an encoder dies, the variants with most parts are closed first, so that they can stand in. The rule holds in events of level 2.

**Wrong guess.** It was feared that the next segment would lose its parts. It never had any, as its feed's last entry was passed.

**Cost.** A pointer in each slot, and the joined parts are kept for as long as the slot. Where nothing can stand in, recordings have a gap for the whole slot, and lack those first pictures.

**Tests.** `Parts.OfALostSegmentKeepItsPlace`, `Parts.OfOneVariantStandInForAnotherThatHasFewer` and `LowLatencyPlaylist.AloneListsATornSegment*`. Every simulated broadcast with parts now demands that no other segment is longer than its parts.
The random playlists tear segments too.
Once, on a real cluster, a proxy cut two of ffmpeg's uploads. The ordinary playlists got a stand-in and silence, the low-latency ones the parts, and every URL worked after all origins were killed and restarted.

## What is left

A low-latency playlist still gives the entry the whole slot's length. Its parts have their true lengths, and players skip the hole. `Parts.OfALostSegmentKeepItsPlace` holds that as an expected failure.

By the time that the loss is known, this playlist has listed the first parts under that number, and the others have listed theirs. These are all that it can do then. Only the first was built.

| Option | What it breaks |
|---|---|
| Its true length, and a gap with a number of its own for the rest | The variant stayed one number ahead of its ladder for good, with no stand-ins or lowering. It was taken back |
| Its true length, and nothing for the rest | Players add up lengths, so this rendition would be 1.5 s out of step with the others |
| Its true length, and a discontinuity | Every rendition needs that at the same place, and the others' next parts have been listed |
| The stand-in, or `EXT-X-GAP` | The promise that a segment is exactly its parts, which the [independent check](../outside-check.md) demands. A gap would also cost players more than the hole does |
| A part with `GAP=YES` for the rest | Nothing, but the entry stays as long. And the parts leave the playlist with the next segment, which has none |
