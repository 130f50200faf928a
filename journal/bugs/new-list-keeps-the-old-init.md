# A restart under one number was listed with the old init segment

**Found by** an old repro of an independent tester (a model), which 0.3.0 passes. [Deleting the inference](../ingest-no-inference.md) brought it back.

**How it showed.** An encoder that numbers its segments from a clock restarted under the same run number, and its init segment was lost. Three segments were listed with the old one, with 200.

**Cause.** No name had two contents, so the run went on. But the playlist had shrunk to one entry after a pause, which one process does not do.

**Fix.** From such a playlist on, an init segment or key counts only if it has been uploaded since the pause began. Other bytes close the run, as before.

**Rejected.** Closing the run at every new list. That would stop MPEG-TS streams that are listed rightly today.

**Test.** `FixedNumber.ANewListAfterAPauseNeedsItsInitSegmentAgain`, and `fixed_number/outage` 25000180.

**Cost.** A stored field, `Run::began_again`. A restart that also loses its first two playlists still goes unseen.
