# Origins that were restored from a backup rewrote listed entries

**Found by:** a tester of the operator's tools, and for empty folders also a tester of the core.

**How it showed.** All three origins were started on a backup, or on empty folders, while shields and edges ran. The manual says that they wait. They joined in 16 of 20 starts
(6 of 8 on empty folders) and began a second history. Once a shield had restarted, an edge that had not restarted gave a session other segments under numbers that it had been shown.

**Causes.**

1. The second of patience for the shields applied only when two folders were empty and the third was not. Three old folders agreed with each other before any shield had called.
2. Entries carry the checksum of the one before, but a snapshot was taken on trust. A restarted shield has no entries to offer, so its edges all took one.

**Fix.**

1. While no origin votes, a starting one waits until every shield has called, or for 1 s. Waiting the full second always was simpler, but slows the start of every new cluster.
2. A cache compares a snapshot with what it holds: no track may be shorter, its newest slot must be the same, and an end must stay (`timeline/lineage.h`). After a refusal it waits 5 s for the next.

**Not changed.** Origins that have heard such a shield go on waiting after it has stopped or restarted, where the manual said that they would join. A shield that crashes looks just like one that was stopped,
and forgetting its word would give up acknowledged segments that a folder put back could still save. So the page was wrong: the operator gives the entries up by starting the origins again. The runbook has the steps.
An origin that had heard no peer yet also advised giving the entries up, though nothing was lost. It now names the peers that it waits for.

**What was left,** and [has been fixed since](sessions-outlive-a-restore.md): `sessions-outlive-a-restore`. If every node is stopped and the origins start on a backup, nothing in the cluster remembers the later entries, and a player need not say what it has seen.
Its requests are then the same as those of a session that paused before the backup, which must be served. So no rule can refuse only the first, and a restore must end both.
Sessions that had expired work again too, as their expiry is a time on the stream clock.
Nor can the origins end every session when they find that they were restored: their disks are exactly those of a plain restart after a long outage, which sessions must survive.

**On empty folders it is fixed.** The entry that opens the first event of format 4 names the history, by 32 bits of its own checksum. A token carries that name, and an edge with another gives 403.
A token or a timeline without one rules nothing out, so sessions go on through an upgrade.

| Option | Outcome |
|---|---|
| Name it by the first entry | Reasoned only. An upgraded cluster has long forgotten that one, and an old release's snapshot drops the name |
| Bind the token to its event | Reasoned only. A token is good for its channel, and an expired one would work again with another event's number in the URL |
| List the leaders in the timeline, so that a session from *after* a backup is known | Reasoned only. Those from before it, which in a live event is most, still need the new key |

**`tidewave restore` ends them for a backup too.** The runbook used to replace the session key, which took three commands and a copy to every edge, and was easily forgotten.
The command adds one entry to the backup's journal that names the history anew. The format already had that flag, so nothing stored has changed.

| Option | Outcome |
|---|---|
| Rename all three folders | Reasoned only. Backups stop at different positions and lie on three machines, so the three entries would be three forks |
| Leave a marker, and let the first leader rename | Reasoned only. Edges could serve the old name until that entry is committed |
| Restore one folder, and start the others empty | Chosen. Origins already fill empty folders. The entry has an author of its own, so a folder that was not emptied shows as another history |

**Tests.** `Expiring.ASessionEndsWhenTheTimelineBeginsAfresh`, `restore.test.mjs`, `Restoring.*` and `FollowerTest.RefusesTheSnapshotOfAForkThatListsOtherSegments`. With the fix the tester's script joined in 0 of 15 and 0 of 8 starts.

**Cost.** With a shield down, a start of all three origins takes 1 s longer. A token is 8 characters longer.
