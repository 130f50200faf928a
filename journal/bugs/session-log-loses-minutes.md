# A crash or a full disk lost minutes of the session log

**Found by** the project's own list of limits, and by independent testers (models), who found the three smaller faults below.

**How it showed.** A killed edge lost up to 70 s of every viewer's records, and a disk that was full for a moment lost a whole minute. Both losses were counted, but nobody could bill them.

**Cause.** Records were only in memory until their minute ended, and were thrown away after one failed write.

**Fix.** Records that the log does not take wait in memory, and are tried again. The writer's thread keeps a synced draft of all unwritten records beside the log, and the next process appends it (`src/node/session_files.cc`).

| Option | Verdict |
|---|---|
| Sum in a mapped file | Loses nothing in a crash, but a page fault on a hung disk would stop viewers' loops |
| Append each second's changes to the log itself | Sixty times the lines for whoever reads it |
| A draft, and a search of the log for its lines after a crash | Exactly once, but the log may have been rotated and shipped by then |
| A draft, which records leave before they enter the log | Chosen. A crash between the two steps loses those records, and they are counted. None is billed twice |

**Three smaller faults.**

- A second crash within a second hid the first one's loss, as the count was removed from the disk when it was read. It now stays there for two minutes, and is synced.
- Half a line at the file's end, as after a loss of power, was joined to the next record. The edge now looks at the last byte first. It does not cut the half line off, as other edges may share the file.
- hls.js writes a space in CMCD as a plus, so "Cup final" was logged as "Cup+final". That parameter is now decoded as a form's is.

A failed sync on a disk that had gone read-only also passed for success. Only a pipe or a device is now excused from syncing.

**Tests.** `src/node/session_files_test.cc`, `ClientDataInAQuery` in `src/edge/session_log_test.cc`, and the last two cases of `tests/end_to_end/session-log.test.mjs`, which asserted the losses before.

**Cost.** The draft is written at up to a thousand records a second, which is about 350 KB, and at least every 10 s. A crash still loses what was sent since the last draft. Records that wait take about 350 bytes each.
A crash within two minutes of another counts the first one's missing records again.

**What no edge can mend.** A reply that its client breaks off is billed as far as the client's machine acknowledged it, which [may be more than the player read](../session-log.md#bytes-that-add-up).
