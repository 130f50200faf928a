# A journal that 0.3.0 had converted did not open

**Found by** a developer (a model) who added a stored field, by reading. It was never released.

**How it showed.** Three origins took an event under 0.2.0, and another under 0.3.0. The new program then stopped on all three: "this release cannot read the journal (entry 11)".

**Cause.** The conversion turns the last accepted entry into a patch, whose dictionary is the snapshot before it. We made that dictionary by encoding the ledger again, and the new fields changed its bytes.
The patch stays until the journal is compacted, which takes at least 256 KiB of entries. Our test data had each release's own folder, but none that had passed through two.

**Fix.** The log keeps the snapshot's bytes as it read them, until the ledger changes.

**Cost.** That memory, from a start to the next entry. It was not measured.

**Test.** `AJournalThatAnEarlierReleaseConverted.Replays`, on the journal of that run.
