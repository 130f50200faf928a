# A slow uplink was taken for a backlog

**Found by** an independent tester (a model) of the clients, with ffmpeg under push behind uplinks that were 45 to 70% full. All but the third row came with the use of `Tidewave-Age` for takeovers.

| How it showed | Cause | Fix |
|---|---|---|
| With `sources`, a main never took the air back | An age over 0.8 s counted as a backlog, but a playlist's age includes its segment's upload | A backlog is older than a segment's length and 0.8 s. No uplink that keeps up takes so long |
| `switch` skipped 2 s | The standby was dated by its sender, and the source on air by arrivals | Both by their senders if both give ages, and otherwise both by arrivals |
| After an outage of both, a takeover skipped 18 s that the backup had delivered | The same. And the backup's entries were dropped as older than the main's last arrival | They are kept from when the main's last segment was made |
| A source whose first segment was under way as the event ended got 409 for good | Its whole run was barred | Only a backlog that began before the end is refused |

**Why tests missed it.** They gave ages only to backlogs, and the generator gave none. It now has `aged_uplink` and `aged_switches`.

**A wrong turn.** A backlog was first told by `Pending::made`. Later playlists move that back, so an entry stopped counting as one, and was played twice. It goes by the entry's own arrival.

**A second.** At first only the part of a backlog from before the end was refused. Another tester (a model) showed that the last 2 s of a backup that had exited then began an event, which replaced the match. Refusing all of it [lost too much](backlog-across-an-end.md).

**Test.** `SlowUplinks.*`. The tester's four scripts pass on the real programs.

**Cost.** A stored field, `Mark::spooled`. A backup that is first heard after the end, and lives on, begins a new event once it has caught up.
