# A power cut before the restart that a new `data_dir` waited for started all origins empty

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed.** `apply` gave all three origins a new `data_dir`, and advised `restart`. The power failed first. The cluster came up ready, with 10 of 10 acknowledged segments gone, and a channel on the air that had been taken down.

**Cause.** A running origin kept the old value only in memory. Any start took the new one, and not only the one that `restart` orders for one origin at a time.

**Fix.** An origin writes down the folder that it runs on, in `last-good/`, and removes that note only when it is told to restart. At any other start it stays there, if that folder's journal is later than any in the new one.
So a folder that was moved, copied or restored by hand is taken. The note names the origin's key, so a successor from `replace-origin` ignores it.

Writing the note only when a change is deferred was rejected: the file is written first, and on one machine an edit needs no `apply` to count at a start.

**Cost.** Stopping an origin, editing its `data_dir` and starting it no longer empties it. `status` then asks for `tidewave restart`.

**Test.** The last one in `tests/end_to_end/old-rules.test.mjs`.
