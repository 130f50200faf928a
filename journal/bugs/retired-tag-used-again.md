# No origin opened a journal of 0.3.0 in which an encoder had restarted

**Found by** an independent tester (a model), who upgraded a cluster that had been used untidily. All three origins exited with "this release cannot read the journal".

**The cause.** Tag 12 of `ingest::LabelNote` held `restart_signs` in 0.3.0. 0.4.0 dropped the field, and 0.5.0 gave the tag to `refused`, which has another type.
The pinned format showed only the tags in use, so nothing remembered that 12 was taken. The stored folder of 0.3.0 had no restart at one URL.

**The fix.** Both releases have written the tag, so both meanings must be read. They differ on the wire: the old element's second field is a number, and the new one's is a message. The old one is skipped.

| Option | Verdict |
|---|---|
| Give `refused` a new tag | 0.5.0's folders would lose the playlists that a take-down has refused, and the two programs would reach different states during an upgrade |
| Rewrite the frames when a journal is converted | 0.4.0 and 0.3.0 share a storage version, and the notes lie three encodings deep in checkpoints, entries and patches |
| **Read the one field in its own way** | Chosen. It is 8 lines, and `restore` gets it too |

**The whole kind.** `tests/data/retired-tags.txt` has the 54 tags that 0.3.0 or 0.4.0 stored and today's structs lack. The tests of the formats refuse them, and add to the file whenever they rewrite a pin.
Comparing the three releases' pins showed no other tag with two meanings.

**Tests.** `TheUntidyFoldersOfEachReleaseOpenWhole` failed on the folder of 0.3.0 without the fix. `upgrade.test.mjs` compares what the untidy folders of 0.3.0, 0.4.0 and 0.5.0 serve with what those releases served.
The two MPDs of 0.3.0 are left out, as 0.4.0 changed an ended event's MPD from dynamic to static on purpose.
