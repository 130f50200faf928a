# `status` saw nothing wrong while a listed segment was lost

**Found by:** a tester of the operator's tools.

**How it showed.** One segment was deleted from all origins. Viewers got 503, and `status --check` printed "Nothing is wrong".

**Cause.** `copies_missing` was only a figure. It cannot be a problem by itself, since it is above zero after each start.

**Fix.** An origin that has asked its peers for a file in vain for 12 s reports a critical problem. An expired file is forgotten sooner. The first try never fired, as each survey dropped the missing files before it listed them again.

**Test.** `Repaired.AFileThatAllHaveLostIsACriticalProblemButOneThatIsRepairedIsNone`.

**Cost.** `status --check` fails until the file has expired.
