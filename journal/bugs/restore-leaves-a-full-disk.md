# `restore` left a disk full

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** On a disk with no room for a second copy it said "Input/output error", gave the code for wrong usage, and left its draft behind.

**Cause.** The copy threw an exception, which only the command line's last resort caught.

**Fix.** A failed copy removes the draft, gives 1, and says what room it needs. Hard links would need none, but then a later repair in the data folder could write into the backup.

**Test.** "… leaves no draft if it runs out of room" in `tests/end_to_end/restore.test.mjs`.
