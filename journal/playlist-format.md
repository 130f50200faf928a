# Changing the text of playlists in a running cluster

**The problem.** Every edge writes playlists from the timeline, and a viewer may change edge at any reload. So a release that
writes other text for the same entries breaks promise 3 while old and new edges serve side by side. We learnt that from the
first such change, [the new form of gaps](players.md#gaps): an old edge listed a gap that a new one held back.

| Option | Outcome |
|---|---|
| Change the text for every event | Built first. Wrong during any upgrade. |
| A new origin marks the events that it begins, and `restart` takes the origins last | Built second (841acc0, c3a4757). Running events were safe. But old nodes skip a field that they do not know, so an edge that was down during the upgrade, or an old origin's snapshot, lost the mark in silence. The runbook had to forbid both. By the end there were three marks, and the rounding of dates touches nearly every fMP4 entry. |
| Make the mark a new kind of entry, which old nodes cannot read | Reasoned only. Never wrong, but one new event would stop every channel on each old node. |
| Nodes report their versions, and the origins mark events once all are new | Reasoned only. No step for the operator, but a node that is down reports nothing. Waiting for it means never, among 2,000 edges. |
| **`format` in `cluster.toml`** | Chosen. A file without it means the first format, so an upgrade in any order is safe. 0.1.0 refuses a file with a key that it does not know, so an old node that returns after the format was raised cannot start. |

The price is one more step in an upgrade, and until it is taken the cluster keeps the old faults with lost sound.

**Wrong guess:** that a codec in which fields may be added makes any added field safe. It does so only for a field that an old
reader can ignore and still answer the same.
