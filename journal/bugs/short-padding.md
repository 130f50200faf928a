# The right key was refused for segments with an unusual extension

Found by: a tester of packagers and players.

**How it showed.** Packed audio named `.adts` or `.m4a`, under one right `AES-128` key, got 412 for 3 segments in 16, and viewers a discontinuity for each.

**Cause.** An unknown extension is taken for MPEG-TS, which never has under four bytes of padding. So shorter padding counted as a wrong key.

**Fix.** With short padding a key opens the segment if the first block begins as any known format does. Otherwise it fails only if the segment's format is known, and else nothing is concluded.

**Test.** `KeyTrial.TheRightKeyNeverFailsForASegmentWhoseNameTellsNothing`.

**Cost.** None.
