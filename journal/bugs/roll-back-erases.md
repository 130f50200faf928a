# A roll-back erased all that was published since the upgrade

**Found by:** the review of release 5c03064.

**How it showed.** Three upgraded origins were started on 919eca0 again. They got ready and wrote their journals anew, and 5 of 8 acknowledged segments were gone.

**Cause.** Only an unreadable checkpoint was refused. An entry or frame with a right checksum that did not apply counted as damage, and three "damaged" origins join.

**Fix.** Such a folder is refused, untouched. Released programs cannot be mended, but they refuse an unknown storage version. So this release writes version 2, beginning with a checkpoint
as its first write.

| Option | Why not |
|---|---|
| A checkpoint with the first notes that 919eca0 cannot read | 5c03064 reads those, and silently drops the fields that it does not know |
| Version 2 only once something new is written | Every later change would have to remember to say so |

Snapshots are journal files, so a peer that does not ask for version 2 gets one of version 1, encoded from memory.

**Test.** `StoredFormat.AnUndamagedFrameOrEntry*` and `NothingIsWrittenUnderTheHeader*`. With the real 919eca0, the roll-back now ends with "has storage version 2", and nothing is lost.
`FolderOf5c03064.*` opens a folder that 5c03064 wrote in mid-event.

**Cost.** An origin that has joined on this release goes back only on an empty folder, while the other two still run the old one.
