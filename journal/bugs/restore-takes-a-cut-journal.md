# `restore` took a backup whose journal was cut short

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A copy had stopped half way through the journal. `restore` gave 0 and set the good folders aside, and all that followed the cut was gone.

**Cause.** It read the journal as a starting origin does, for which a torn last frame is a crash. But an origin gets the rest from its peers, and a cut copy can lack any number of frames.

**Fix.** A journal that does not end with a whole frame needs `--allow-missing`. A cut exactly between two frames cannot be told from an older backup.

**Test.** "a restore refuses a journal that is cut short" in `tests/end_to_end/restore.test.mjs`.
