# Levels, and one state after an upgrade

## The problem

Three faults had one cause: nothing in a cluster said which rules it ran by.

- Calls were signed for the minor version, so each release that added a feature stopped the whole cluster.
- 0.4.0 added dozens of stored fields under 0.3.0's storage version. An independent tester (a model) started 0.3.0 on its folders. The origins got ready, and a session that had been revoked by its id played again, in 5 of 5 runs.
- Origins [differed after an upgrade](bugs/upgrade-parts-the-origins.md), as each derived the new fields only from its own last checkpoint on.

## The level

The log now commits a level, each event keeps the level at which it opened, and calls are signed for the level. Messages have tags, pinned like the stored format.
[The reference](../docs/reference/levels.md) has the rules. 0.4.0 numbers its messages by position and signs for its version, so the step from it still stops the cluster. Speaking its dialect too would be code for an old program alone.

[Rolling upgrades](rolling-upgrades.md) tells how the level rises.

## Storage version 4

| Option | Why not, or why |
|---|---|
| A frozen copy of 0.4.0's structs and rules, as for 0.2.0 | A second copy of the timeline and of ingest's notes, for a format that has only gained fields. Not built |
| Fold the entries into a checkpoint | Replays them by the same code, and an origin that is a little behind would need a snapshot. Not built |
| A new header in front of the same frames | Chosen. The journal is replayed first, and one that cannot be read is left as it is |

The price is that the apply path keeps 0.4.0's derivations, for entries that do not state their results. `tests/data/cluster-0.4.0` guards them with twelve masters and MPDs that 0.4.0 served, with their playlists.

## One state

| Option | Why not, or why |
|---|---|
| Entries of 0.3.0 derive nothing | They do not say which release wrote them, and folders that 0.4.0 has run on differ already |
| Commit only the derived fields | Needs a complete list of them, and all but one were found by reading |
| A `LedgerPatch` with the leader's whole ledger | One proposal as large as the journal, and every cache would need a snapshot |
| The leader restates its channels in ordinary entries | Chosen. It knows no field, and caches apply it like any entry |

The options that lost were reasoned away, not built. An entry takes channels until it holds 256 KiB, and the state remembers the last name, so a new leader goes on from there.
The entry with the last channel begins the program's level. Pages need no restating, as the leader seals them and they are named by their checksums.

The leader writes these entries back to back, and decides nothing else until they are done. At first they rode on ordinary entries, and an independent tester (a model) found two faults in that:
an event could open at level 0, and a cluster without channels stayed there. With 60 channels in journals of 18 to 25 MB, and an origin killed on the way, the first upload was answered 2.5 s after the start.

A new cluster still writes no entry until it has to, as an empty folder fits every history and one with an entry does not. Its nodes report their program's level, which its first entry sets.

A channel above 8 MiB was first left out, so that an entry stays small enough to send, and origins that differed about it still differed.
Now one above 256 KiB goes in pieces. Each has the events' own fields, and the slots of a range of positions, oldest first. The state notes how far that has come, so the lead may move, and the last piece has all that was added meanwhile.
Pieces of one encoding would not do, as the next leader has other bytes. Date ranges of over 8 MiB in one channel stay each origin's own. Ingest's notes are not restated: the leader has always logged those whole.
