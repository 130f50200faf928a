# A failed read made an origin delete a good copy

**Found by:** the review of release 5c03064.

**How it showed.** Origins that were short of descriptors for 20 s lost good files: of 200 published segments, 18 and 49 were left with one copy.
If the packager sent published bytes again meanwhile, all three origins deleted them.

**Cause.** Any read error counted as damage. The put that followed truncated the file, failed for the same reason, and removed it.

**Fix.** A file in the index is never written over or removed by a put. Its replacement is written as `NAME.new`, synced and renamed, and leftovers go at the next start.
We did not sort errors into passing and lasting ones: a copy that cannot be read is missing for now whatever the reason, and counts as good again after a read that succeeds.
A file whose size cannot be read is still listed, so that no put takes its name for free.

**Test.** `Store.ACopyThatCannotBeRead*`, `Origin.OriginsThatCannotOpenFilesKeepTheirCopies`, and the simulator's fault "cannot open files".

**Cost.** Replacing a bad copy takes two syncs and, for a moment, twice its space.
