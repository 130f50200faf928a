# One folder of another history overwrote two sound origins

**Found by:** a tester of the operator's tools.

**How it showed.** A cluster had once been restored, or begun afresh, and was healthy. Then one origin came back on a folder from before that. Its log was the longer one, so both others took its snapshot, and 75 s later no origin
had any of six acknowledged segments. No fork was reported. With a shorter log it deleted its own files instead, and with a longer one that still had its entries it joined and stopped the stream.

**Cause.** A fork showed only in entries that did not fit, or at equal positions. A snapshot was taken on trust, and the origin that is ahead gets no entries at all.

| Option | Outcome |
|---|---|
| A voting origin takes nothing from a starting one | Reasoned only. It fails when all three start together, and does not save the shorter folder |
| Compare the listed segments, [as caches do](restore-rewrites-entries.md) | Reasoned only. It sees nothing once those have expired, and needs the whole snapshot first |
| An id for each history | Reasoned only. A backup has the same id, and cannot know that it is one |
| Keep some old checksums of the chain | Reasoned only. A short branch falls between two that are kept |
| **Each entry names the process that proposed it** | Chosen. Every fork begins with new processes, and the list grows only when the lead moves |

Messages carry the author of the sender's last entry. The origin that is ahead looks that position up, and tells the other. A snapshot is checked in the same way. At first, a stretch that an earlier release wrote ruled nothing out.

**A tester of the fix broke it twice.** A folder that an earlier release had begun has no authors for its start, and still overwrote the others. And when a peer started empty it agreed with anybody, so the origin that had been kept out joined.
The first option was needed after all, beside the authors:

- A voting origin takes no entries from one that is starting. That one can join by itself, and is believed then.
- An origin that started with more than both voting peers have accepted is of another history, as one of them would have accepted each of its entries.
- While a voting peer has another history, a starting origin gives the third nothing.
- Beside a peer that differs, an origin joins only with one that votes, or if neither of the two began empty. My first try asked whether they were blank, but the odd folder's first message can make both believe that their own disks are old.

**A third tester broke it again,** on real processes, with a longer folder that had no authors at the others' length, and a peer that was starting too. There the shorter log has an author where the longer has none.
That was no proof of a fork, since an origin of 5c03064 follows a newer leader and drops the authors at each checkpoint.

| Option | Outcome |
|---|---|
| Count a starting peer like a voter | Reasoned only. If its disk is old and the voter lags, the longer folder alone has acknowledged segments |
| Flag a log that was loaded from an earlier release's checkpoint, and trust it | Reasoned only. Every folder that 5c03064 began would have the flag, and those are the ones at fault |
| Take every missing author for a fork | Tried. An origin that is upgraded while another lags is locked out (`Upgraded.*`) |
| **An entry names its author only while both of the leader's peers keep authors** | Chosen. Every log that holds such an entry then has its author, so a missing one is proof |

The tester's script now loses nothing, and `status` names the fork. `upgrade-previous.test.mjs` passes from 5c03064.

**A fourth tester broke that in two ways,** by starting 5c03064 again in a cluster that had been upgraded. On a given-up folder it made the leader name no author, and then overwrote both others. On an empty one it took entries with authors and
dropped them, so that after its upgrade it ruled out an honest origin that came back on a backup: 12 of 12 starts, which was new.

| Option | Outcome |
|---|---|
| Check the last *named* author, and let a peer that finds it outweigh one that lacks it | Reasoned only. Each half makes the other's case worse, and the old program itself checks nothing |
| **Once the log names an author, a new process of an earlier release is not listened to** | Chosen. It then gets no entries and gives none, and `status` says to upgrade it |

**Limits.** An origin that starts empty knows of no authors yet, so it [still listens to one](empty-origin-takes-a-given-up-history.md), but takes its entries last. The history that is kept needs one entry made with all three origins upgraded: before that one of them runs the old rules anyway. The oldest of over 4,096 terms are dropped, and rule nothing out.
A *shorter* folder with no authors is itself overwritten, which loses only what was given up.

**An origin that is kept out still takes copies,** and they count as one of an upload's two. A tester asked whether that is safe. It is: they are synced, an origin that has not joined deletes nothing, and it gives them to its peers.
`ACopyThatItTakesOutlivesTheOnlyOther` loses the other copy, and gets it back. To empty the folder is to lose one disk, so wait until the others lack no copy. Its disk fills for as long as it stays out.

**A journal with a gap** came from the first tester: a backup was copied over a running origin, which went on adding to the file. Each frame was sound, so the origin blamed its release and never started again. An entry that does not
follow the last is now damage, which the peers repair.

**Tests.** `GivenUp.*`, of which 14 in 16 failed before, `GivenUpAndLonger.*`, of which 12 failed on the first fix and the other 8 on the second, `Upgraded.*`, `EarlierRelease.*` and `OverwrittenJournal.*`. With the fix the tester's script lost nothing on either side, and `status` named the fork.

**Cost.** About ten bytes an entry. Caches still go by what they list. Once all three origins have run this release, none can go back to an earlier one, even on an empty folder.
